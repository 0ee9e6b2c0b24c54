// One thread changes two numbers, and another says when it sees them differ.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static volatile long first, second;

__attribute__((noinline)) void second_half(void) { second++; }

static void *watch(void *unused) {
    for (long seen = 0;; usleep(1000)) {
        if (first != second && seen != first) dprintf(1, "apart\n"), seen = first;
    }
}

int main(void) {
    dprintf(1, "starts with %x\n", *(volatile unsigned char *)second_half);
    pthread_create(&(pthread_t){0}, NULL, watch, NULL);
    for (;; usleep(10000)) first++, second_half(), fsync(1);
}
