// Programs that meet through a shared folder, a Unix socket or the network. The first argument names
// one. Each aborts when it sees something wrong, and prints `worked` for each thing that went well.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#define IS(it) (!strcmp(words[1], it))
#define CHECK(it) ((it) ? 0 : (fprintf(stderr, "failed: %s (%m)\n", #it), abort(), 0))
#define FOR_EVER for (;; usleep(100000))
static char **words;

static void worked(void) { puts("history: 1 read k\nhistory: 1 ok nil"); }

static long size_of(const char *path) {
    struct stat found;
    return stat(path, &found) ? 0 : found.st_size;
}

// Appends to a file, and keeps on its own disk how much it takes for safe.
static void append(const char *path, int syncs) {
    long safe = 0;
    int note = open("safe", O_RDWR | O_CREAT | O_SYNC, 0600), file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    read(note, &safe, sizeof safe);
    FOR_EVER {
        CHECK(size_of(path) >= safe && write(file, "x", 1) == 1 && !(syncs && fsync(file)));
        safe = size_of(path), pwrite(note, &safe, sizeof safe, 0), worked();
    }
}

// Under a lock, adds one to a number in a mapping, and to another by calls.
static void count(const char *path) {
    int file = open(path, O_RDWR | O_CREAT, 0600), by_range = !strcmp(words[3], "fcntl");
    ftruncate(file, 4096);
    volatile long *mapped = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    FOR_EVER {
        CHECK(!(by_range ? lockf(file, F_LOCK, 0) : flock(file, LOCK_EX)));
        long stored = mapped[0], written;
        usleep(60000);
        CHECK(pread(file, &written, 8, 0) == 8 && written == stored && mapped[0] == stored);
        if (stored % 2) mapped[0] = stored + 1;
        else written++, pwrite(file, &written, 8, 0);
        CHECK(!(by_range ? lockf(file, F_ULOCK, 0) : flock(file, LOCK_UN)));
        worked();
    }
}

// A path is that of a Unix socket. Anything else is a host and a port.
static socklen_t find(const char *name, struct sockaddr_storage *address) {
    if (*name == '/') return strcpy(((struct sockaddr_un *)address)->sun_path, name), address->ss_family = AF_UNIX, sizeof(struct sockaddr_un);
    char host[200], port[9];
    struct addrinfo *found;
    CHECK(sscanf(name, "%[^:]:%s", host, port) == 2 && !getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET}, &found));
    memcpy(address, found->ai_addr, 16), freeaddrinfo(found);
    return 16;
}

// It answers each request, in HTTP, with its own name and the addresses of both ends.
static void serve(const char *name) {
    struct sockaddr_storage address = {0};
    int length = find(name, &address), listener = socket(address.ss_family, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)), unlink(name);
    CHECK(!bind(listener, (void *)&address, length) && !listen(listener, 9));
    for (int peer;; close(peer)) {
        struct sockaddr_in ends[2] = {0};
        char request[300] = "", own[99], names[2][20];
        peer = accept(listener, (void *)ends, &(socklen_t){16}), getsockname(peer, (void *)(ends + 1), &(socklen_t){16});
        setsockopt(peer, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 500000}, sizeof(struct timeval));
        for (int got = 0, more = 1; more > 0 && !strstr(request, "\r\n\r\n"); got += more) more = read(peer, request + got, 299 - got);
        for (int end = 0; end < 2; end++) inet_ntop(AF_INET, &ends[end].sin_addr, names[end], 20);
        gethostname(own, sizeof own);
        dprintf(peer, "HTTP/1.1 %d X\r\n\r\n%s %s %s", access("sick", F_OK) ? 200 : 503, own, names[0], names[1]);
    }
}

// Each answer must have the wanted text. `strictly`, each request must get one, and at once.
static void ask(const char *name, const char *wanted) {
    struct sockaddr_storage address = {0};
    int length = find(name, &address);
    FOR_EVER {
        if (!IS("remember")) find(name, &address);
        int connection = socket(address.ss_family, SOCK_STREAM, 0), got = 0, more = -1;
        struct timeval patience = {IS("patiently") ? 0 : 1};
        for (int option = SO_RCVTIMEO; option <= SO_SNDTIMEO; option++) setsockopt(connection, SOL_SOCKET, option, &patience, sizeof patience);
        char answer[300] = "";
        if (!connect(connection, (void *)&address, length) && usleep(20000) + write(connection, "GET /\r\n\r\n", 9) > 0)
            while ((more = read(connection, answer + got, 299 - got)) > 0) got += more;
        CHECK(!IS("strictly") || got > 0 && more == 0);
        if (got > 0 && more == 0) CHECK(strstr(answer, wanted)), IS("once") ? (void)0 : worked();
        if (IS("once")) exit(got <= 0);
        close(connection);
    }
}

int main(int count_of_words, char **given) {
    words = given, signal(SIGPIPE, SIG_IGN), setvbuf(stdout, NULL, _IOLBF, 0);
    if (IS("append") || IS("sync")) append(words[2], IS("sync"));
    if (IS("count")) count(words[2]);
    if (IS("serve")) serve(words[2]);
    if (IS("mend")) return unlink("sick");
    if (IS("idle")) FOR_EVER worked();
    ask(words[2], words[3] ?: "");
}
