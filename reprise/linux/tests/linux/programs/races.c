// Races in which no value passes through the first word of an access, or none at all, until they strike.
#include <emmintrin.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static _Alignas(16) long in_static_data[4];
static volatile long *words = in_static_data;

// The reader looks only at the second half of each of two wide stores.
static void *tear(void *is_reader) {
    for (long turn = 0;; turn++, usleep(is_reader ? 3000 : 10000))
        if (!is_reader) *(volatile __m128i *)words = _mm_set_epi64x(turn, 0), *(volatile __m128i *)(words + 2) = _mm_set_epi64x(-turn, 0);
        else if (words[1] + words[3]) abort();
}

static void *share_scratch(void *first) {
    for (long number = (long)first;; number += 2, usleep(10000))
        if (*words = number, *words != number) abort();
}

int main(int count, char **arguments) {
    void *(*run)(void *) = strstr(arguments[1], "tear") ? tear : share_scratch;
    pthread_t thread;
    if (strstr(arguments[1], "heap")) words = calloc(4, sizeof(long));
    pthread_create(&thread, NULL, run, (void *)1);
    run(NULL);
}
