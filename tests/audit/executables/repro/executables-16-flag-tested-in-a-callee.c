// Works until a sleeping thread sets a flag, which only a function that the loop calls tests.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int is_told;
static void *tell(void *unused) { return usleep(1000), is_told = 1, NULL; }
__attribute__((noinline)) static int work_unless_told(unsigned *state) { return rand_r(state), !is_told; }

int main(void) {
    pthread_create(&(pthread_t){0}, NULL, tell, NULL);
    for (unsigned state = 1; work_unless_told(&state);) {}
    for (;;) pause();
}
