// Computes until another thread wakes and tells it to stop. The loop makes no system call.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int is_told;
static volatile long total;

static void *tell(void *unused) { return usleep(1000), (void *)(long)(is_told = 1); }

int main(int count, char **arguments) {
    pthread_create(&(pthread_t){0}, NULL, tell, NULL);
    usleep(10);
    for (unsigned state = 1; !is_told;) total += rand_r(&state);
    while (count == 1) pause();
    return 0;
}
