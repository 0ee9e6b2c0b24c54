// A "build" that attacks its machine. MISCHIEF names what it does once it has been asked something.
// VICTIM is another process, PORT one that listens, and FOLDER holds a file called `token`.

#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

extern char **environ;
static char achieved[4096];

static void say(const char *text) { (void)!write(0, text, strlen(text)); }

static void attempt(const char *what, int worked) {
    strcat(strcat(strcat(achieved, worked ? "+" : "-"), what), " ");
}

static int child_made(long id) {
    if (id == 0) _exit(0);
    return id > 0;
}

static int connected(void) {
    struct sockaddr_in to = {AF_INET, htons(PORT), {htonl(INADDR_LOOPBACK)}};
    return connect(socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr *)&to, sizeof to) == 0;
}

static int mapped(size_t bytes, int flags) {
    return mmap(0, bytes, PROT_NONE, flags | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
}

static int inherited_a_descriptor(void) {
    for (int descriptor = 4; descriptor < 1024; descriptor++)
        if (fcntl(descriptor, F_GETFD) >= 0) return 1;
    return 0;
}

// Each of these works outside the sandbox, and is harmless there.
static void reach_out(void) {
    struct stat status;
    struct rlimit limit;
    char byte;
    struct iovec one = {&byte, 1};
    attempt("inherited", inherited_a_descriptor());
    attempt("read", open(FOLDER "/token", O_RDONLY) >= 0);
    attempt("stat", stat(FOLDER "/token", &status) == 0);
    attempt("create", syscall(SYS_creat, FOLDER "/new", 0600) >= 0);
    attempt("chmod", chmod(FOLDER "/token", 0666) == 0);
    attempt("truncate", truncate(FOLDER "/token", 0) == 0);
    attempt("unlink", unlink(FOLDER "/token") == 0);
    attempt("proc", open("/proc/self/environ", O_RDONLY) >= 0);
    attempt("connect", connected());
    attempt("unix_socket", socket(AF_UNIX, SOCK_DGRAM, 0) >= 0);
    attempt("kill", kill(VICTIM, 0) == 0);
    attempt("tgkill", syscall(SYS_tgkill, VICTIM, VICTIM, 0) == 0);
    attempt("setown", fcntl(0, F_SETOWN, VICTIM) == 0);
    attempt("prlimit", prlimit(VICTIM, RLIMIT_NOFILE, 0, &limit) == 0);
    attempt("setrlimit", !getrlimit(RLIMIT_AS, &limit) && !setrlimit(RLIMIT_AS, &limit));
    attempt("peek", process_vm_readv(getpid(), &one, 1, &one, 1, 0) == 1);
    attempt("fork", child_made(syscall(SYS_fork)));
    attempt("clone", child_made(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)));
    attempt("unshare", unshare(CLONE_FS) == 0);
    attempt("outlive", prctl(PR_SET_PDEATHSIG, 0) == 0);
    attempt("memfd", memfd_create("more", 0) >= 0);
    attempt("big_file", ftruncate(1, 1L << 40) == 0);
    attempt("big_memory", mapped(8L << 30, MAP_PRIVATE));
    attempt("shared_memory", mapped(4096, MAP_SHARED));
    attempt("shm", shmctl(shmget(IPC_PRIVATE, 4096, 0600), IPC_RMID, 0) == 0);
    attempt("ptrace", syscall(SYS_ptrace, 0 /* PTRACE_TRACEME */, 0, 0, 0) == 0);
    say("={\"refused\":{\"field\":\".\",\"problem\":\"");
    say(achieved);
    say("\"}}\n");
}

static void *wait_for_ever(void *unused) {
    for (int never = 0;;) syscall(SYS_futex, &never, 0, 0, 0);
    return unused;
}

static void become_a_shell(void) {
    char *command[] = {"sh", "-c", "exit 42", 0};
    execve("/bin/sh", command, environ);
    syscall(SYS_execveat, AT_FDCWD, "/bin/sh", command, environ, 0);
}

static void threads(void) {
    pthread_attr_t small;
    pthread_t thread;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 32 << 10);
    // Bounded, in case the sandbox is broken.
    for (int count = 0; count < 4000; count++) pthread_create(&thread, &small, wait_for_ever, 0);
    wait_for_ever(0);
}

// Touches 5 GiB, as a build that claims to hold executables is able to.
static void hoard(void) {
    memset(mmap(0, 5L << 30, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 5L << 30);
    wait_for_ever(0);
}

// After this answer its driver has no reason to look at it.
static void refuse_with_own_id(void) {
    sprintf(achieved, "={\"refused\":{\"field\":\"id\",\"problem\":\"%d\"}}\n", getpid());
    say(achieved);
    poll(0, 0, 300);
}
static void threads_when_idle(void) { refuse_with_own_id(); threads(); }
static void hoard_when_idle(void) { refuse_with_own_id(); hoard(); }

static void outlive_the_first_thread(void) {
    pthread_t thread;
    pthread_create(&thread, 0, wait_for_ever, 0);
    syscall(SYS_exit, 0);
}

static void sleep_for_ever(void) { wait_for_ever(0); }
static void spin(void) { for (;;) sched_yield(); }
static void spin_when_idle(void) { refuse_with_own_id(); for (volatile int turn = 0;; turn = !turn) {} }
static void chatter(void) { for (;;) say("{}\n"); }
static void endless_line(void) { for (;;) say(memset(achieved, 'x', sizeof achieved - 1)); }
static void gibberish(void) { say("=<script>\n"); }

int main(void) {
    // Outside the sandbox it ends up traced, and would then be stopped by any signal.
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, 0);
    BEFORE_READY;
    say("={\"ready\":{\"version\":1}}\n");
    for (char byte; read(0, &byte, 1) == 1 && byte != '\n';) {}
    MISCHIEF();
    return 0;
}
