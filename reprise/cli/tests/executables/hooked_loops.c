/* Loops with hooks in them. LOOP names the one that the node runs, a second after its start. */
#include "reprise.h"
#include <pthread.h>
#include <unistd.h>

#define WHOLE __attribute__((noinline, noclone))

static void *tick(void *unused) {
    for (;;) usleep(10000);
    return unused;
}

static void start_timer(void) {
    pthread_t thread;
    pthread_create(&thread, 0, tick, 0);
}

WHOLE void count_for_ever(void) {
    for (unsigned long turn = 0;; turn++) REPRISE_MARGIN("turns", turn);
}

WHOLE void count_beside_a_timer(void) {
    start_timer();
    for (unsigned long turn = 1;; turn++) REPRISE_SOMETIMES(turn % 3, "an odd turn");
}

struct link { struct link *volatile next; } ring[2] = { { &ring[1] }, { &ring[0] } };

WHOLE void follow_a_ring(void) {
    for (struct link *link = ring; link; link = link->next) REPRISE_ALWAYS(link->next != link, "links lead on");
}

/* In production no site fires. */
WHOLE void await_a_site(void) {
    while (!REPRISE_BUGGIFY("wait.ends")) {}
}

volatile int is_done;

WHOLE void poll_beside_a_timer(void) {
    start_timer();
    while (!is_done) REPRISE_SOMETIMES(1, "a poll");
}

WHOLE void check_many_records(void) {
    for (volatile long record = 0; record < 1000000; record++) REPRISE_ALWAYS(record >= 0, "records are whole");
}

WHOLE void retry_while_told(void) {
    for (;; usleep(10000))
        while (REPRISE_BUGGIFY("attempt.fails")) {}
}

int main(void) {
    sleep(1);
    LOOP();
    for (;;) pause();
}
