// The heap follows the stack, so the part of that which a child shares must end in time.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    volatile char *volatile early = malloc(24), *volatile gap = malloc(9000), *volatile far = malloc(24);
    pthread_create(&(pthread_t){0}, NULL, (void *)pause, NULL);
    *early = *far = 0;
    if (!vfork()) *early = *far = 1, _exit(0);
    printf("%d\n", *early == *far);
}
