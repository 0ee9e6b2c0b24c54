// Compiled loops with a preemption point, in functions with a computed jump. Each takes about a millisecond on Linux.
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define TURNS 200000

struct job { void (*step)(struct job *), (*done)(struct job *); long left; };
static void step(struct job *job) { if (!--job->left) job->step = NULL; }
static void done(struct job *job) { puts("done"); }

__attribute__((noipa)) static void before_a_tail_call(struct job *job) {
    while (job->step) job->step(job);
    job->done(job);
}

__attribute__((noipa)) static void beside_a_named_label(struct job *job) {
    void *volatile next = job->left ? &&work : &&end;
    goto *next;
work:
    while (job->step) job->step(job);
end:
    job->done(job);
}

// The system call lies between two labels, so it has no room for a jump.
__attribute__((noipa)) static void with_inline_calls(struct job *job) {
    for (long turn = 0, number; number = 110, turn < 2 * TURNS; turn++)
        __asm__ volatile("jmp 1f; 1: syscall; 2: jmp 3f; jmp 2b; 3:" : "+a"(number)::"rcx", "r11");
    job->step = with_inline_calls;
    job->done(job);
}

int main(int count, char **arguments) {
    alarm(3);
#define CASE(name) if (!strcmp(arguments[1], #name)) name(&(struct job){step, done, TURNS});
    CASE(before_a_tail_call) CASE(beside_a_named_label) CASE(with_inline_calls)
}
