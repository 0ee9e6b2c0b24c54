// A store of one number, and with the argument `client` a client that exchanges it each second.
// Only the correct twin, `fixed`, syncs the new number before it answers. The other syncs just afterwards.
#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct sockaddr_in address = { AF_INET, 0x5000 };

static void ask(void) {
    struct timeval patience = { 1 };
    address.sin_addr.s_addr = inet_addr("10.0.0.1");
    for (long new = 1, old;; new++, usleep(1000000)) {
        int server = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
        setsockopt(server, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
        dprintf(1, "history: 0 txn read x write x %ld\n", new);
        if (!connect(server, (void *)&address, sizeof address) && send(server, &new, sizeof new, MSG_NOSIGNAL) > 0
            && recv(server, &old, sizeof old, MSG_WAITALL) == sizeof old)
            dprintf(1, old ? "history: 0 ok %ld\n" : "history: 0 ok nil\n", old);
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
        long new;
        if (recv(client, &new, sizeof new, MSG_WAITALL) == sizeof new) {
            pwrite(file, &new, sizeof new, 0);
            if (count > 1) fsync(file);
            send(client, &number, sizeof number, MSG_NOSIGNAL);
            number = new, usleep(5000), fsync(file);
        }
        close(client);
    }
}
