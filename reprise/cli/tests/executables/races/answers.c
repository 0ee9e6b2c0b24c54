// A counter, and with the argument `client` a client that asks for its next number twice a second.
// Only the correct twin, `fixed`, syncs a number before it answers. The other syncs just afterwards.
#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

static struct sockaddr_in address = { AF_INET, 0x5000 };

static void ask(void) {
    struct timeval patience = { 1 };
    address.sin_addr.s_addr = inet_addr("10.0.0.1");
    for (long latest = 0, number;; usleep(500000)) {
        int server = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
        setsockopt(server, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
        if (!connect(server, (void *)&address, sizeof address) && recv(server, &number, sizeof number, MSG_WAITALL) == sizeof number) {
            assert(number > latest);
            latest = number;
        }
        close(server);
    }
}

int main(int count, char **arguments) {
    if (count > 1 && !strcmp(arguments[1], "client")) ask();
    int file = open("number", O_RDWR | O_CREAT, 0600), listener = socket(AF_INET, SOCK_STREAM, 0);
    long number = 0;
    assert(!fsync(open(".", O_RDONLY)) && pread(file, &number, sizeof number, 0) >= 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    assert(!bind(listener, (void *)&address, sizeof address) && !listen(listener, 8));
    for (;;) {
        int client = accept(listener, NULL, NULL);
        number++, pwrite(file, &number, sizeof number, 0);
        if (count > 1) fsync(file);
        send(client, &number, sizeof number, MSG_NOSIGNAL);
        fsync(file), close(client);
    }
}
