// Programs that start or recover slowly. The first argument names one, and the second is a number
// of seconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

#define IS(it) (!strcmp(name, it))

static void tell_sdk(const char *line) {
    dprintf(open(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), O_WRONLY), "%s\n", line);
}

static void serve(void) {
    for (;; usleep(100000)) puts("history: r read a\nhistory: r ok nil\nhistory: w write b nil\nhistory: w ok");
}

// It confirms writes that it has not synced.
static void lose_writes(int file) {
    for (unsigned long value;; usleep(50000)) {
        puts("history: 0 read k");
        pread(file, &value, 8, 0) == 8 ? printf("history: 0 ok %lx\n", value) : puts("history: 0 ok nil");
        getrandom(&value, 8, 0);
        printf("history: 0 write k %lx\n", value), pwrite(file, &value, 8, 0), puts("history: 0 ok");
    }
}

int main(int count, char **arguments) {
    const char *name = arguments[1];
    int seconds = atoi(arguments[2]);
    setvbuf(stdout, NULL, _IOLBF, 0);
    int is_restart = open("started", O_CREAT | O_EXCL, 0600) < 0;

    // Its set-up cannot be interrupted. Afterwards a restart is harmless, unless BUG is set.
    if (IS("fragile")) {
        if (is_restart && access("set-up", F_OK)) puts("panic: the set-up was cut short");
        if (is_restart && getenv("BUG")) puts("panic: a later restart");
        if (getenv("SDK") && !getenv("SILENT")) tell_sdk("{\"antithesis_sdk\":{}}");
        if (!is_restart) sleep(seconds), creat("set-up", 0600);
        if (getenv("SDK")) tell_sdk("{\"antithesis_setup\":{\"status\":\"complete\",\"details\":null}}");
        puts("now listening");
    }
    if (IS("command")) return sleep(seconds);
    if (IS("loses_writes")) {
        int file = open("value", O_RDWR);
        if (file < 0) sleep(seconds), fsync(file = open("value", O_RDWR | O_CREAT, 0600));
        lose_writes(file);
    }
    if (IS("breaks_while_starting")) {
        if (is_restart && access("set-up", F_OK)) abort();
        if (!is_restart) sleep(seconds), creat("set-up", 0600);
    }
    if (is_restart && IS("recovers")) sleep(seconds);
    if (is_restart && IS("gives_up")) {
        for (int turn = 0; turn < seconds; turn++) puts("history: w write b nil\nhistory: w fail"), sleep(1);
        for (;; usleep(100000)) puts("history: r read a\nhistory: r ok nil");
    }
    if (IS("runs_out_of_attempts")) {
        puts("history: r read a\nhistory: r ok nil");
        for (int turn = 0; turn < seconds; turn++) puts("history: r read a"), sleep(1);
        return 0;
    }
    serve();
}
