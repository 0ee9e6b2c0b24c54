// With no argument, a server that never listens. Otherwise a client, which prints nothing until it has connected.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **arguments) {
    while (count == 1) pause();
    if (!strcmp(arguments[1], "asserts-at-start")) {
        FILE *sdk = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "a");
        fputs("{\"antithesis_assert\":{\"hit\":true,\"must_hit\":true,\"assert_type\":\"always\","
              "\"message\":\"the options are valid\",\"condition\":true}}\n", sdk);
        fclose(sdk);
    }
    struct sockaddr_in server = {AF_INET, htons(7000), {inet_addr("10.0.0.1")}};
    for (int tries = 0; tries < 10 || strcmp(arguments[1], "gives-up"); tries++) {
        int connection = socket(AF_INET, SOCK_STREAM, 0);
        if (!connect(connection, (void *)&server, sizeof server)) abort();
        close(connection);
        usleep(100000);
    }
    return 0;
}
