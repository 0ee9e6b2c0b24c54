// Serves one connection, closes it first, and aborts if it cannot have the port of its first start.
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **arguments) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int saved = open("port", O_RDWR | O_CREAT, 0600);
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    pread(saved, &address.sin_port, 2, 0);
    if (bind(listener, (void *)&address, sizeof address)) abort();
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    pwrite(saved, &address.sin_port, 2, 0);
    listen(listener, 1);
    connect(client, (void *)&address, sizeof address);
    close(accept(listener, NULL, NULL));
    read(client, &(char){0}, 1), close(client);
    while (count == 1) pause();
    return 0;
}
