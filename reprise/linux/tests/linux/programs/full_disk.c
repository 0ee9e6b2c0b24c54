// Prepares a file, waits until the disk is full, and prints what some calls then do.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static char page[4096] = "record";
static void say(long result) { puts(result < 0 ? strerrorname_np(errno) : "ok"); }
static long put(int fd, int number) { return pwrite(fd, page, sizeof page, number * sizeof page); }
static void bus_error(int signal) { puts("SIGBUS"), exit(0); }

int main(int count, char **words) {
#define CASE(name) if (!strcmp(words[1], name))
    int is_restart = !access("file", F_OK), fd = open("file", O_RDWR | O_CREAT, 0644), size = 8 * sizeof page;
    char *mapped = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    signal(SIGBUS, bus_error);
    CASE("sized") ftruncate(fd, size), put(fd, 1), sleep(2), say(put(fd, 0)), say(put(fd, 1)), say(ftruncate(fd, 2 * size));
    CASE("gap") put(fd, 2), sleep(2), say(put(fd, 1)), say(fallocate(fd, 0, 0, 10));
    CASE("reserved") fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, size), sleep(2), say(put(fd, 0)), say(put(fd, 7)), say(put(fd, 8));
    CASE("given_back") fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, size), ftruncate(fd, 0), sleep(2), say(put(fd, 0));
    CASE("punched") {
        put(fd, 0), put(fd, 5), sleep(2);
        say(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size / 2)), say(put(fd, 6)), say(put(fd, 0));
    }
    CASE("mapped") ftruncate(fd, size), put(fd, 0), sleep(2), mapped[0] = 1, say(0), mapped[sizeof page] = 1;
    CASE("memory") sleep(2), say(fd = memfd_create("buffer", 0)), say(ftruncate(fd, size)), say(put(fd, 0));
    CASE("restart") {
        if (!is_restart) fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, size), put(fd, 20), sync(), put(fd, 0), pause();
        sleep(2), say(put(fd, 0)), say(put(fd, 7)), say(put(fd, 8));
    }
}
