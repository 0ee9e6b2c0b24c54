// Loops that go on for long. The first argument names one.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define LOOP __attribute__((noipa)) static void
#define TURNS 400000000

static volatile unsigned long total;
static volatile int is_told;
static unsigned long mix(unsigned long x) { return x ^= x << 13, x ^= x >> 7, x ^ x << 17; }

static void *tick(void *unused) { for (;;) usleep(10000); }
static void *tell_late(void *unused) { return sleep(3), is_told = 1, NULL; }
static void start(void *(*thread)(void *)) { pthread_create(&(pthread_t){0}, NULL, thread, NULL); }

// These end.

LOOP in_registers(void) {
    unsigned long x = 1;
    for (long turn = 0; turn < TURNS; turn++) x = mix(x);
    total = x;
}

LOOP beside_a_timer(void) { start(tick), in_registers(); }

LOOP work_or_finish(void) { if (++total == TURNS) exit(0); }
LOOP left_by_a_callee(void) { for (;;) work_or_finish(); }

// Its registers are the same at every turn.
LOOP in_memory(void) {
    total = TURNS;
    __asm__ volatile("1: decq %0; jz 2f; xor %%eax, %%eax; nop; nop; jmp 1b; 2:" : "+m"(total)::"rax");
}

LOOP until_told(void) {
    start(tell_late);
    while (is_told == total) __asm__ volatile("movq $0, %0" : "=m"(total));
}

// These do not.

LOOP counting(void) { for (;;) total++; }

LOOP scan(void) { for (int turn = 0; turn < 999000; turn++) total++; }
LOOP around_a_long_loop(void) { for (;;) scan(); }

LOOP counting_beside_a_timer(void) { for (start(tick);;) total++; }

LOOP round_a_ring(void) {
    static struct link { struct link *volatile next; } links[1000];
    for (int at = 0; at < 1000; at++) links[at].next = &links[(at + 1) % 1000];
    for (struct link *link = links; link; link = link->next) {}
}

__attribute__((noipa)) static int is_free(const char *slot) {
    for (int at = 0; at < 8; at = at * 2 + 1) if (slot[at]) return 1;
    return 0;
}
LOOP probing_a_full_table(void) {
    static char slots[64][8];
    for (int at = 0; !is_free(slots[at]);) at = (at + 1) % 64;
}

LOOP over_an_empty_record(void) {
    static volatile unsigned char records[9] = {3, 0, 0, 0};
    for (volatile unsigned char *at = records; at < records + 9;) at += *at;
}

int main(int count, char **arguments) {
    struct timespec before, after;
    clock_gettime(CLOCK_MONOTONIC, &before);
#define CASE(name) if (!strcmp(arguments[1], #name)) name();
    CASE(in_registers) CASE(beside_a_timer) CASE(left_by_a_callee) CASE(in_memory) CASE(until_told)
    CASE(counting) CASE(around_a_long_loop) CASE(counting_beside_a_timer)
    CASE(round_a_ring) CASE(probing_a_full_table) CASE(over_an_empty_record)
    clock_gettime(CLOCK_MONOTONIC, &after);
    printf("%ld\n", (after.tv_sec - before.tv_sec) * 1000 + (after.tv_nsec - before.tv_nsec) / 1000000);
}
