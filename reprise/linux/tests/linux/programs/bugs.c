// Failures that need C: a wild pointer, a deadlock on glibc's mutexes, loops, and the handling of SIGTERM.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t locks[2];

__attribute__((noinline)) void *take_both(void *first) {
    pthread_mutex_lock(&locks[(long)first]);
    usleep(1000);
    pthread_mutex_lock(&locks[1 - (long)first]);
    return NULL;
}

__attribute__((noinline)) void scribble(volatile int *where) { *where = 1; }

__attribute__((noinline)) void *loop_for_ever(void *unused) { for (;;) {} }

__attribute__((noinline)) void pause_for_ever(void) { for (;;) __builtin_ia32_pause(); }

static volatile int is_released;

static void *release_late(void *unused) {
    sleep(3);
    is_released = 1;
    return NULL;
}

static void note(int signal) {}

static void leave(int signal) { _exit(0); }

int main(int count, char **arguments) {
    pthread_t thread;
    if (!strcmp(arguments[1], "wild")) scribble((int *)16);
    if (!strcmp(arguments[1], "io_uring")) return syscall(SYS_io_uring_setup, 8, NULL) < 0;
    if (!strcmp(arguments[1], "pidfd")) return syscall(SYS_pidfd_open, getpid(), 0) < 0;
    if (!strcmp(arguments[1], "openat2")) return syscall(SYS_openat2, AT_FDCWD, ".", (long[3]){0}, 24) < 0;
    if (!strcmp(arguments[1], "int_0x80")) __asm__ volatile("mov $20, %%eax; int $0x80" ::: "rax");
    if (!strcmp(arguments[1], "empty_loop")) pthread_create(&thread, NULL, loop_for_ever, NULL), sleep(9);
    if (!strcmp(arguments[1], "pausing_loop")) pause_for_ever();
    if (!strcmp(arguments[1], "loop_until_alarm")) signal(SIGALRM, leave), alarm(3), loop_for_ever(NULL);
    if (!strcmp(arguments[1], "loop_until_released")) {
        pthread_create(&thread, NULL, release_late, NULL);
        while (!is_released) {}
    }
    if (!strcmp(arguments[1], "inversion")) {
        for (long first = 0; first < 2; first++) pthread_create(&thread, NULL, take_both, (void *)first);
        sleep(9);
    }
    if (!strcmp(arguments[1], "graceful")) {
        signal(SIGTERM, note);
        printf("woken with %u seconds left\n", sleep(5));
    }
    if (!strcmp(arguments[1], "mapped")) {
        int fd = open("count", O_RDWR | O_CREAT, 0600);
        ftruncate(fd, 4096), fsync(fd), fsync(open(".", O_RDONLY));
        int *boots = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
        printf("%d\n", ++*boots);
        pause();
    }
    return 0;
}
