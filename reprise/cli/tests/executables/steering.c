// A server with a stack, and clients that talk to the tester. The first argument picks one.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static struct sockaddr_in server = {AF_INET, 0x8813, {0x0100000a}};

// Request 0 pushes, and the others pop. It aborts once the stack is DEPTH deep.
static void serve(int depth_max) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), yes = 1, depth = 0;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    bind(listener, (void *)&server, sizeof server), listen(listener, 9);
    for (char request;;) {
        int client = accept(listener, 0, 0);
        if (read(client, &request, 1) == 1) {
            depth += request ? -(depth > 0) : 1;
            if (depth == depth_max) abort();
            if (!getenv("SULKS") || !access("/dev/shm/first", F_OK)) send(client, "k", 1, MSG_NOSIGNAL);
        }
        close(client);
    }
}

static int ask(char request) {
    int connection = socket(AF_INET, SOCK_STREAM, 0);
    struct timeval limit = {0, 700000};
    setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    setsockopt(connection, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
    int ok = !connect(connection, (void *)&server, sizeof server) &&
             send(connection, &request, 1, MSG_NOSIGNAL) == 1 && read(connection, &request, 1) == 1;
    close(connection);
    if (ok) dprintf(1, "history: 1 read k\nhistory: 1 ok nil\n");
    usleep(50000);
    return ok;
}

static uint64_t from_device(void) {
    static FILE *device;
    uint64_t value;
    fread(&value, 8, 1, device = device ?: fopen("/dev/choice", "r"));
    return value;
}

int main(int count, char **arguments) {
    char *name = arguments[1], *parameter = arguments[2];
    if (!strcmp(name, "server")) {
        // Only the first boot leaves this, and a power loss removes it.
        if (!mkdir("started", 0700)) sync(), creat("/dev/shm/first", 0600);
        serve(atoi(parameter));
    }
    while (!strcmp(name, "quiet")) {
        for (int turn = 0; turn < 10; turn++) ask(1);
        if (!fork()) execl(getenv("REPRISE_STOP_FAULTS"), "stop-faults", parameter, NULL), _exit(0);
        wait(0), sleep(2);
        if (!ask(1)) return puts("no answer in the quiet"), 1;
    }
    while (!strcmp(name, "device")) ask(from_device() % 4);
    for (int number = 0; !strcmp(name, "txn"); number++, usleep(50000)) {
        from_device();
        dprintf(1, "history: 1 txn read k write k %d\n", number + 1);
        dprintf(1, number ? "history: 1 ok %d\n" : "history: 1 ok nil\n", number);
    }
    if (!strcmp(name, "library")) {
        uint64_t (*choose)(void) = dlsym(dlopen("/usr/lib/libvoidstar.so", RTLD_NOW), "fuzz_get_random");
        for (;;) ask(choose() % 4);
    }
    if (!strcmp(name, "member")) {
        unlink("leads"), sleep(1);
        if (!strcmp(parameter, "n1")) creat("leads", 0600), dprintf(1, "n1 leads in term 7\n");
        pause();
    }
    if (!strcmp(name, "status")) return printf("role:%s", access("leads", F_OK) ? "standby" : "primary"), 0;
}
