// Polls a flag with short sleeps. Prints how often it slept, and how many microseconds late it was.
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile long set_at;

static long micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

// The flag is up only for a moment.
static void *flash(void *unused) {
    usleep(100130), set_at = micros();
    usleep(25), set_at = 0;
    return NULL;
}

int main(void) {
    long sleeps = 0;
    pthread_create(&(pthread_t){0}, NULL, flash, NULL);
    while (!set_at) usleep(20), sleeps++;
    printf("%ld\n%ld\n", sleeps, micros() - set_at);
}
