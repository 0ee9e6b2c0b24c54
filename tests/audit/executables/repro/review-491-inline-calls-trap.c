// Makes inline system calls in a step that names itself, and then calls the job's callback. That takes about 0.1 s on Linux.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

struct job { void (*step)(struct job *), (*done)(struct job *); long call, turns; };
static void done(struct job *job) { if (IS_BROKEN) abort(); alarm(0); }

__attribute__((noipa)) static void step(struct job *job) {
    long call = job->call, result;
    for (int turns = job->turns; turns--;) __asm__ volatile("syscall" : "=a"(result) : "a"(call) : "rcx", "r11", "memory");
    job->step = NEXT;
    job->done(job);
}

int main(int count, char **arguments) {
    if (!IS_BROKEN) alarm(3);
    step(&(struct job){NULL, done, SYS_getppid, 500000});
    while (count == 1) pause();
}
