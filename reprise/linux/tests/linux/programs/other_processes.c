// What one process or thread sees of another. Each case prints the same lines on every run on Linux.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define SHOW(value) printf("%s = %ld\n", #value, (long)(value))
static char text[1 << 16];

static void show_peer(int fd, int pid) {
    struct ucred peer;
    getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
    SHOW(peer.pid == pid), SHOW(peer.uid), SHOW(peer.gid);
}

static void credentials(void) {
    int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0), pair[2], child;
    struct sockaddr_un address = {AF_UNIX, "socket"};
    bind(listener, (void *)&address, sizeof address), listen(listener, 1), socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    show_peer(client, 0);
    if (!(child = fork())) {
        setgid(77), connect(client, (void *)&address, sizeof address);
        show_peer(client, getppid()), show_peer(pair[0], getppid()), exit(0);
    }
    wait(NULL), show_peer(accept(listener, NULL, NULL), child);
}

static siginfo_t handled;
static void handle(int signal, siginfo_t *info, void *context) { handled = *info; }

static void senders(void) {
    sigset_t all;
    siginfo_t info;
    struct signalfd_siginfo record;
    int own = getpid(), child;
    sigaction(SIGTERM, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, NULL);
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    if (!(child = fork())) kill(own, SIGUSR2), tgkill(own, own, SIGUSR1), kill(own, SIGTERM), exit(3);
    waitid(P_PID, child, &info, WEXITED), SHOW(info.si_uid);
    kill(own, SIGTERM);
    read(signalfd(-1, &all, 0), &record, sizeof record);
    SHOW(record.ssi_signo), SHOW(record.ssi_code), SHOW(record.ssi_pid == child), SHOW(record.ssi_uid);
    SHOW(sigwaitinfo(&all, &info)), SHOW(info.si_code), SHOW(info.si_pid == child), SHOW(info.si_uid);
    sigprocmask(SIG_UNBLOCK, &all, NULL);
    SHOW(handled.si_code), SHOW(handled.si_pid == child), SHOW(handled.si_uid);
    sigprocmask(SIG_BLOCK, &all, NULL), ualarm(1000, 0);
    SHOW(sigwaitinfo(&all, &info)), SHOW(info.si_code), SHOW(info.si_pid);
}

static char *numbered(const char *format, int number) {
    char *path;
    return asprintf(&path, format, number), path;
}

static char *contents(const char *path) {
    memset(text, 0, sizeof text);
    int fd = open(path, O_RDONLY), count = read(fd, text, sizeof text - 1);
    for (close(fd); count-- > 0;) text[count] = text[count] ?: '|';
    return text;
}

static int lists(const char *path, const char *name) {
    struct dirent **names;
    for (int count = scandir(path, &names, NULL, NULL); count-- > 0;) if (!strcmp(names[count]->d_name, name)) return 1;
    return 0;
}

static void proc(void) {
    int ready[2], child, parent = 0;
    char state = 0;
    pipe(ready);
    if (!(child = fork())) prctl(PR_SET_NAME, "worker"), dup2(ready[1], 20), write(20, "", 1), pause();
    read(ready[0], text, 1);
    SHOW(lists("/proc", numbered("%d", child))), SHOW(lists(numbered("/proc/%d/task", child), numbered("%d", child)));
    SHOW(lists(numbered("/proc/%d/fd", child), "20")), SHOW(!!strstr(contents(numbered("/proc/%d/cmdline", child)), "program|proc|"));
    SHOW(!strcmp(contents(numbered("/proc/%d/comm", child)), "worker\n"));
    SHOW(!!strstr(contents(numbered("/proc/%d/status", child)), numbered("PPid:\t%d\n", getpid())));
    kill(child, SIGKILL), waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    sscanf(contents(numbered("/proc/%d/stat", child)), "%*d (worker) %c %d", &state, &parent), SHOW(state), SHOW(parent == getpid());
    wait(NULL), SHOW(access(numbered("/proc/%d", child), F_OK));
    SHOW(!!strstr(contents("/proc/self/environ"), getenv("PATH"))), SHOW(!!strstr(contents("/proc/self/limits"), "Max open files"));
    SHOW(!strcmp(realpath("/proc/self", text), numbered("/proc/%d", getpid()))), SHOW(!!strstr(contents("/proc/stat"), "\nbtime "));
    SHOW(*contents("/proc/uptime") && *contents("/proc/loadavg") && *contents("/proc/version") && *contents("/proc/thread-self/comm"));
    for (char **it = (char *[]){"/proc/sys/kernel/random/boot_id", "/proc/sys/kernel/random/uuid", NULL}; *it; it++) {
        char *first = strdup(contents(*it));
        SHOW(strlen(first)), SHOW(!strcmp(first, contents(*it)));
    }
}

static void devices(void) {
    char *large = malloc(4 << 20);
    SHOW(lists("/dev", "null")), SHOW(write(open("/dev/full", O_WRONLY), "x", 1) < 0 && errno == ENOSPC);
    SHOW(read(open("/dev/zero", O_RDONLY), large, 4 << 20)), SHOW(getrandom(large, 4 << 20, 0));
}

static void removed_directory(void) {
    mkdir("work", 0755), chdir("work"), rmdir("../work"), mkdir("../work", 0755);
    SHOW(creat("file", 0644)), SHOW(getcwd(text, 999)), SHOW(access(".", F_OK)), SHOW(chdir("../work")), SHOW(creat("file", 0644) > 0);
}

static void *start_child(void *ready) {
    if (!fork()) prctl(PR_SET_PDEATHSIG, SIGKILL), write(((int *)ready)[1], "", 1), pause();
    return (void *)read(*(int *)ready, text, 1);
}

static void parent_thread(void) {
    pthread_t thread;
    int ready[2], status;
    pipe(ready), pthread_create(&thread, NULL, start_child, ready), pthread_join(thread, NULL);
    SHOW(wait(&status) > 0), SHOW(status);
}

static void *show_signal_stack(void *unused) {
    stack_t stack;
    return sigaltstack(NULL, &stack), SHOW(stack.ss_size), NULL;
}

static void signal_stack(void) {
    pthread_t thread;
    sigaltstack(&(stack_t){text, 0, sizeof text}, NULL);
    if (!fork()) show_signal_stack(NULL), exit(0);
    wait(NULL), pthread_create(&thread, NULL, show_signal_stack, NULL), pthread_join(thread, NULL);
}

static long spent(clockid_t clock) {
    struct timespec time;
    return clock_gettime(clock, &time), time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void *work(void *unused) {
    while (spent(CLOCK_THREAD_CPUTIME_ID) < 200000) {}
    return NULL;
}

static void cpu_clocks(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL), pthread_join(thread, NULL);
    long own = spent(CLOCK_THREAD_CPUTIME_ID);
    SHOW(spent(CLOCK_PROCESS_CPUTIME_ID) - own >= 190000);
}

static void shared_by_vfork(void) {
    static volatile int in_static_data;
    volatile int on_stack = 0, *in_heap = calloc(1, 4);
    if (!vfork()) in_static_data = on_stack = *in_heap = 1, _exit(0);
    SHOW(on_stack), SHOW(in_static_data), SHOW(*in_heap);
    if (!vfork()) in_static_data = on_stack = *in_heap = 2, execl("/proc/self/exe", "program", "nothing", NULL);
    SHOW(on_stack), SHOW(in_static_data), SHOW(*in_heap);
}

static void shared_by_vfork_among_threads(void) {
    pthread_create(&(pthread_t){0}, NULL, (void *)pause, NULL), shared_by_vfork();
}

static void both_families(void) {
    int sender = socket(AF_INET6, SOCK_DGRAM, 0);
    struct sockaddr_in6 first = {AF_INET6, htons(9), .sin6_addr = IN6ADDR_LOOPBACK_INIT};
    struct sockaddr_in second = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int receiver = socket(AF_INET, SOCK_DGRAM, 0);
    bind(receiver, (void *)&second, sizeof second), getsockname(receiver, (void *)&second, &(socklen_t){sizeof second});
    SHOW(connect(sender, (void *)&first, sizeof first));
    SHOW(sendto(sender, "x", 1, 0, (void *)&second, sizeof second));
}

// Binds a TCP socket. An address with no port is given one.
static int bound_to(struct sockaddr_in *address, int reuses) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &reuses, sizeof reuses);
    if (bind(fd, (void *)address, sizeof *address)) return close(fd), -1;
    return getsockname(fd, (void *)address, &(socklen_t){sizeof *address}), fd;
}

static void reset_in_time_wait(void) {
    for (int resets = 0; resets < 2; resets++) {
        struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        int listener = bound_to(&address, 0), client = socket(AF_INET, SOCK_STREAM, 0);
        listen(listener, 1), connect(client, (void *)&address, sizeof address);
        close(accept(listener, NULL, NULL)), close(listener), read(client, text, 1);
        setsockopt(client, SOL_SOCKET, SO_LINGER, &(struct linger){resets, 0}, sizeof(struct linger));
        close(client);
        int tries = resets ? 1000 : 1;
        while (tries > 0 && (usleep(10000), bound_to(&address, 0) < 0)) tries--;
        SHOW(tries > 0);
    }
}

static void connected_to_itself(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    SHOW(connect(bound_to(&address, 0), (void *)&address, sizeof address));
}

static void same_two_addresses(void) {
    struct sockaddr_in to = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}, from = to;
    listen(bound_to(&to, 0), 2);
    for (int count = 0; count < 2; count++) SHOW(connect(bound_to(&from, 1), (void *)&to, sizeof to));
}

static void listen_after_connect(void) {
    struct sockaddr_in nobody = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    bound_to(&nobody, 0), connect(fd, (void *)&nobody, sizeof nobody);
    SHOW(listen(fd, 1));
}

static void connect_after_shutdown(void) {
    struct sockaddr_in to = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    listen(bound_to(&to, 0), 1), shutdown(fd, SHUT_WR);
    SHOW(connect(fd, (void *)&to, sizeof to));
}

// On Linux the handshake waits since the backlog is full. In the simulator no time has passed.
static void shutdown_during_connect(void) {
    struct sockaddr_in to = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), error;
    listen(bound_to(&to, 0), 0), connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&to, sizeof to);
    usleep(20000);
    SHOW(connect(fd, (void *)&to, sizeof to));
    SHOW(shutdown(fd, SHUT_RDWR));
    SHOW((getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &(socklen_t){sizeof error}), error));
    SHOW(send(fd, "x", 1, MSG_NOSIGNAL));
}

int main(int count, char **words) {
    setvbuf(stdout, NULL, _IOLBF, 0);
#define CASE(name) if (!strcmp(words[1], #name)) name();
    CASE(credentials) CASE(senders) CASE(proc) CASE(devices) CASE(removed_directory) CASE(parent_thread) CASE(signal_stack)
    CASE(cpu_clocks) CASE(shared_by_vfork) CASE(shared_by_vfork_among_threads) CASE(both_families)
    CASE(reset_in_time_wait) CASE(connected_to_itself) CASE(same_two_addresses)
    CASE(listen_after_connect) CASE(connect_after_shutdown) CASE(shutdown_during_connect)
}
