// Makes random calls, and prints their results. The argument is an area, a seed and, on real Linux, "real".
// It leaves out what differs between kernels or file systems, or depends on timing or the sizes of buffers.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <unistd.h>

static unsigned long state;
static int is_real;
static char buffer[16384];

static unsigned below(unsigned count) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % count;
}

#define ONE_OF(type, ...) ((type[]){__VA_ARGS__})[below(sizeof((type[]){__VA_ARGS__}) / sizeof(type))]

static long result(long value) {
    value < 0 ? printf(" = %s", strerrorname_np(errno)) : printf(" = %ld", value);
    return value;
}

// Describes a call, and makes it.
#define CALL(call, ...) (printf(__VA_ARGS__), result(call))

static char *some_bytes(int count) {
    for (int first = below(256), it = 0; it < count; it++) buffer[it] = first + it % 251;
    return buffer;
}

static void show_bytes(const char *bytes, long count) {
    unsigned hash = 0;
    for (long it = 0; it < count; it++) hash = hash * 31 + bytes[it];
    if (count > 0) printf(" #%x", hash);
}

#include "random_files.h"
#include "random_sockets.h"

int main(int count, char **words) {
    char area[16];
    sscanf(words[1], "%s %lu", area, &state);
    is_real = !!strstr(words[1], "real");
    close_range(3, ~0, 0);
    strcmp(area, "files") ? use_sockets(area) : use_files();
}
