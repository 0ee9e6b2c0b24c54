// Prints what `timer_create` and `capget` do, which must be the same on real Linux.
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void show(const char *call, long result) { dprintf(1, "%s = %ld\n", call, result == -1 ? -errno : result); }
#define SHOW(call) show(#call, call)

int main(void) {
    sigset_t set;
    siginfo_t info;
    timer_t timer;
    struct itimerspec soon = {{0}, {0, 1000000}}, often = {{0, 1000000}, {0, 1000000}}, late = {{7}, {900}}, old;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = 99, .sigev_value.sival_int = 42};
    sigfillset(&set), sigdelset(&set, SIGCHLD), sigprocmask(SIG_BLOCK, &set, NULL);
    SHOW(timer_create(CLOCK_MONOTONIC, &event, &timer));
    event.sigev_signo = SIGVTALRM;
    if (timer_create(CLOCK_MONOTONIC, &event, &timer)) return 1;
    SHOW(timer_settime(timer, 0, &late, NULL) + timer_settime(timer, 0, &soon, &old));
    SHOW(old.it_interval.tv_sec * 10 + (old.it_value.tv_sec > 1));
    SHOW(sigwaitinfo(&set, &info)), SHOW(info.si_code), SHOW(info.si_int);
    SHOW(timer_gettime(timer, &old)), SHOW(old.it_value.tv_nsec);
    SHOW(kill(getpid(), SIGVTALRM)), SHOW(sigwaitinfo(&set, &info)), SHOW(info.si_code);
    if (!fork()) SHOW(timer_gettime(timer, &old)), _exit(0);
    wait(NULL);
    SHOW(timer_delete(timer)), SHOW(timer_delete(timer));

    SHOW(timer_create(CLOCK_REALTIME, NULL, &timer)), SHOW(timer_settime(timer, 0, &often, NULL));
    usleep(20000), SHOW(sigwaitinfo(&set, &info)), SHOW(timer_getoverrun(timer) > 9);

    unsigned header[2] = {0}, sets[7] = {[5] = ~0, [6] = 7};
    SHOW(syscall(SYS_capget, header, NULL)), SHOW(header[0]);
    SHOW(syscall(SYS_capget, header, sets)), SHOW(sets[5] != ~0u), SHOW(sets[6]);
    header[0] = 1, SHOW(syscall(SYS_capget, header, sets));
}
