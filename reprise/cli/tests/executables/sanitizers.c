// After a restart it makes the mistake that its argument names. All along it checks that its heap is its own.
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define IS(it) (!strcmp(words[1], it))
int global[4];

static void *keep(void *unused) {
    for (;;) {
        volatile int *own = malloc(sizeof *own);
        *own = getpid(), usleep(200000);
        if (*own != getpid()) abort();
        free((void *)own);
    }
}

static void stop(int signal) { exit(0); }

int main(int count, char **words) {
    volatile int again = mkdir("once", 0700) != 0, stack[4] = {0};
    char *heap = calloc(1, 8);
    signal(SIGTERM, stop);
    if (!fork()) heap[0] = 1, free(heap), _exit(0);
    wait(NULL);
    if (heap[0]) abort();
    pthread_create(&(pthread_t){0}, NULL, keep, NULL);
    if (IS("heap-buffer-overflow")) heap[7 + again] = 1;
    if (IS("stack-buffer-overflow")) stack[3 + again] = 1;
    if (IS("global-buffer-overflow")) global[3 + again] = 1;
    if (IS("heap-use-after-free") && again) free(heap), heap[0] = 1;
    for (;;) pause();
}
