// Two echo servers, and a client that turns to the other when one fails it, unless BUG is set.
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    struct sockaddr_in address = {AF_INET, htons(5000)};
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (count == 1) {
        int listener = socket(AF_INET, SOCK_STREAM, 0);
        bind(listener, (void *)&address, sizeof address), listen(listener, 64);
        for (int conn;; close(conn)) send(conn = accept(listener, 0, 0), "!", 1, MSG_NOSIGNAL);
    }
    for (int server = 0, call = 0;; usleep(50000), call++) {
        struct pollfd conn = {socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), POLLIN};
        address.sin_addr.s_addr = htonl(0x0a000001 + server);
        printf("history: %d %s\n", call, call % 2 ? "read a" : "write b nil");
        connect(conn.fd, (void *)&address, sizeof address);
        char reply;
        if (poll(&conn, 1, 300) == 1 && read(conn.fd, &reply, 1) == 1)
            printf("history: %d ok%s\n", call, call % 2 ? " nil" : "");
        else if (!getenv("BUG"))
            server = 1 - server;
        close(conn.fd);
    }
}
