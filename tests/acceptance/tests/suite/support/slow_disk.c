// Preloaded into a node, this makes its disk slow, or hangs it. Unlike a frozen file system, a hung
// disk holds up reads too. See SlowDisk in disks.rs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { HUNG = -1 };

// How many milliseconds a sync takes, or HUNG.
static int delay(void) {
    FILE *file = fopen(getenv("SLOW_DISK_DELAY"), "re");
    int millis;
    if (!file || fscanf(file, "%d", &millis) != 1) abort();
    fclose(file);
    return millis;
}

static void wait_for_disk(const char *call, int is_sync) {
    int millis = delay();
    if (millis == HUNG) {
        int held = open(getenv("SLOW_DISK_BLOCKED"), O_WRONLY | O_APPEND | O_CLOEXEC);
        dprintf(held, "%s\n", call);
        close(held);
    }
    for (; millis == HUNG; millis = delay()) usleep(10000);
    if (is_sync) usleep(1000 * millis);
}

#define WRAP(result, call, is_sync, parameters, arguments)            \
    result call parameters {                                              \
        wait_for_disk(#call, is_sync);                                    \
        return ((result(*) parameters)dlsym(RTLD_NEXT, #call)) arguments; \
    }

WRAP(int, fsync, 1, (int file), (file))
WRAP(int, fdatasync, 1, (int file), (file))
WRAP(ssize_t, pread64, 0, (int file, void *to, size_t size, off64_t at), (file, to, size, at))
WRAP(ssize_t, pwrite64, 0, (int file, const void *from, size_t size, off64_t at), (file, from, size, at))
WRAP(int, ftruncate64, 0, (int file, off64_t size), (file, size))
WRAP(int, renameat, 0, (int in, const char *from, int into, const char *to), (in, from, into, to))
WRAP(int, unlinkat, 0, (int in, const char *name, int flags), (in, name, flags))
