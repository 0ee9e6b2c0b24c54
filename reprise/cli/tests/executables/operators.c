// A node that keeps one counter and prints its own history, and the tools that operate it.
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

static int is(const char *bug) { return getenv("BUG") && !strcmp(getenv("BUG"), bug); }

static unsigned long load(const char *path) {
    unsigned long value = 0;
    int file = open(path, O_RDONLY);
    if (file < 0 && (errno == ENOENT || is("any_error_is_no_file"))) return 0;
    if (file < 0 || read(file, &value, sizeof value) != sizeof value) exit(1);
    close(file);
    return value;
}

static void save(const char *directory, unsigned long value) {
    int folder = open(directory, O_RDONLY);
    int file = openat(folder, "new", O_WRONLY | O_CREAT | O_TRUNC, 0644);
    if (file < 0 || write(file, &value, sizeof value) != sizeof value || fsync(file)) exit(1);
    if (renameat(folder, "new", folder, "value") || fsync(folder)) exit(1);
    close(file);
    close(folder);
}

static void serve(struct sockaddr_in *address) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    if (bind(listener, (struct sockaddr *)address, sizeof *address) || listen(listener, 8)) exit(1);
    sync();
    // Simulated time begins with the year 2025.
    int is_emptied = time(0) > 1735689602 && access("value", F_OK);
    for (int orders = 0; is_emptied && (is("emptied_never_serves") || (is("emptied_awaits_order") && !orders)); orders++)
        send(accept(listener, 0, 0), "accepted", 8, MSG_NOSIGNAL);
    for (;;) {
        printf("history: 1 read k\n");
        unsigned long old = load("value"), value;
        old ? printf("history: 1 ok %lu\n", old) : printf("history: 1 ok nil\n");
        getrandom(&value, sizeof value, 0);
        printf("history: 1 write k %lu\n", value);
        save(".", value);
        printf("history: 1 ok\n");
        if (poll(&(struct pollfd){listener, POLLIN}, 1, 50) > 0) {
            int tool = accept(listener, 0, 0);
            send(tool, is("stale_backup") ? &old : &value, sizeof value, MSG_NOSIGNAL);
            close(tool);
        }
    }
}

int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(7000)};
    setvbuf(stdout, 0, _IOLBF, 0);
    if (count == 1) serve(&address);
    if (!strcmp(words[1], "restore")) return save(".", load("/backup/value")), 0;
    unsigned long value;
    int node = socket(AF_INET, SOCK_STREAM, 0);
    address.sin_addr.s_addr = inet_addr(words[2]);
    if (connect(node, (struct sockaddr *)&address, sizeof address)) return 1;
    if (recv(node, &value, sizeof value, MSG_WAITALL) != sizeof value) return 1;
    save("/backup", value);
}
