// Stores of one value, each of which saves it in its own way. The argument names one.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
#include <unistd.h>

#define IS(it) (!strcmp(way, it))
#define PAGE 4096
static const char *way;

// An abort would be excused after a disk error.
static void insist(int holds) { if (!holds) *(volatile int *)8 = 1; }

static int two_pages(const char *path, int flags) {
    int file = open(path, O_CREAT | O_RDWR | flags, 0600);
    if (ftruncate(file, 2 * PAGE) || fsync(file)) exit(1);
    return file;
}

static char *map(char *at, int file, int pages) {
    return mmap(at, pages * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | (at ? MAP_FIXED : 0), file, 0);
}

static void count_written_bytes(void) {
    int log = open("log", O_CREAT | O_WRONLY | O_APPEND, 0600);
    for (long length = lseek(log, 0, SEEK_END);; usleep(20000)) {
        long written = write(log, (char[1000]){0}, 1000);
        length += written > 0 ? written : 0;
        insist(length == lseek(log, 0, SEEK_END));
    }
}

static void store_data_and_then_its_mark(void) {
    volatile long *mark = (long *)map(NULL, two_pages("table", 0), 2), *data = mark + PAGE / 8;
    insist(*mark <= *data);
    for (;; usleep(20000)) *mark = ++*data;
}

static void store_around_a_synced_record(void) {
    int file = two_pages("table", 0), is_saved = !access("saved", F_OK);
    volatile char *page = map(NULL, file, 1);
    for (int at = 1024; at < 3072; at++) is_saved ? insist(page[at] == 'r') : (page[at] = 'r');
    fsync(file), fsync(creat("saved", 0600));
    for (;; usleep(100000)) page[0]++, page[PAGE - 1]++;
}

// Nobody learns how the child's sync ends.
static int sync_after_a_killed_child(int file) {
    int child = fork();
    if (child == 0) _exit(fsync(file));
    int status;
    usleep(1), kill(child, SIGKILL), wait(&status), usleep(50000);
    return WIFEXITED(status) ? status : fsync(open("value", O_RDWR));
}

// It does not sync at its start, so what it reads must have been saved by the process that wrote it.
static void trust_what_it_finds(void) {
    int file = open("value", O_CREAT | O_RDWR | (IS("o_dsync") ? O_DSYNC : 0), 0600);
    unsigned long value = 0;
    pread(file, &value, 8, 0);
    printf(value ? "history: 1 read k\nhistory: 1 ok %lx\n" : "history: 1 read k\nhistory: 1 ok nil\n", value);
    for (usleep(100000);; puts("history: 1 ok")) {
        getrandom(&value, 8, 0);
        printf("history: 1 write k %lx\n", value);
        pwrite(file, &value, 8, 0);
        if (IS("write_and_fsync")) fsync(file);
    }
}

int main(int count, char **arguments) {
    way = arguments[1];
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (IS("o_dsync") || IS("write_and_fsync")) trust_what_it_finds();
    if (IS("counts")) count_written_bytes();
    if (IS("marks")) store_data_and_then_its_mark();
    if (IS("surrounds")) store_around_a_synced_record();

    int file = two_pages("value", 0), syncing = two_pages("value", O_DSYNC), other = two_pages("other", 0);
    unsigned long value;
    pread(file, &value, 8, 0);
    printf(value ? "history: 1 read k\nhistory: 1 ok %lx\n" : "history: 1 read k\nhistory: 1 ok nil\n", value);
    char *pages = map(NULL, file, 2);
    if (IS("msync_two_files")) map(pages, other, 1), map(pages + PAGE, file, 1);
    for (;; usleep(20000)) {
        getrandom(&value, 8, 0);
        printf("history: 1 write k %lx\n", value);
        if (IS("msync_two_files")) memcpy(pages + PAGE, &value, 8), msync(pages, 2 * PAGE, MS_SYNC);
        if (IS("msync_its_page")) memcpy(pages, &value, 8), pages[PAGE]++, msync(pages, 1, MS_SYNC);
        if (IS("msync_other_page")) memcpy(pages, &value, 8), msync(pages + PAGE, PAGE, MS_SYNC);
        if (IS("msync_in_child") && !fork()) memcpy(pages, &value, 8), _exit(msync(pages, PAGE, MS_SYNC));
        if (IS("msync_in_child")) wait(NULL);
        if (IS("o_dsync_other_page")) pwrite(file, &value, 8, 0), pwrite(syncing, "commit", 6, PAGE);
        pwrite(other, &value, 8, 0), lseek(syncing, 0, SEEK_SET);
        if (IS("sendfile")) sendfile(syncing, other, &(off_t){0}, 8);
        if (IS("copy_file_range")) copy_file_range(other, &(off_t){0}, syncing, NULL, 8, 0);
        if (IS("fsync_twice") && (pwrite(file, &value, 8, 0), fsync(syncing), fsync(file))) continue;
        if (IS("sync_and_reopen") && (pwrite(file, &value, 8, 0), sync_after_a_killed_child(file))) continue;
        puts("history: 1 ok");
    }
}
