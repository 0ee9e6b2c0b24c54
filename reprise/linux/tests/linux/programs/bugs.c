// Failures that need C: a wild pointer, a deadlock on glibc's mutexes, loops, and the handling of SIGTERM.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <arpa/inet.h>
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t locks[2];

__attribute__((noinline)) void *take_both(void *first) {
    pthread_mutex_lock(&locks[(long)first]);
    usleep(1000);
    pthread_mutex_lock(&locks[1 - (long)first]);
    return NULL;
}

__attribute__((noinline)) void scribble(volatile int *where) { *where = 1; }

__attribute__((noinline)) void *loop_for_ever(void *unused) { for (;;) {} }

__attribute__((noinline)) void pause_for_ever(void) { for (;;) __builtin_ia32_pause(); }

static volatile int is_released;

static void *release_late(void *unused) {
    sleep(3);
    is_released = 1;
    return NULL;
}

static void note(int signal) {}

static void leave(int signal) { _exit(0); }

static sem_t is_told;
static void tell(int signal) { sem_post(&is_told); }
static void *await_telling(void *unused) { return (void *)(long)sem_wait(&is_told); }

static long millis(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

#define IS(it) (!strcmp(name, it))

// Each prints 1 if its clock has behaved.
static void use_clock(const char *name) {
    long booted = millis(CLOCK_BOOTTIME), wall = millis(CLOCK_REALTIME), now = millis(CLOCK_MONOTONIC), then = 0;
    if (IS("boot_time")) sleep(2), printf("%d\n", millis(CLOCK_BOOTTIME) - booted > 4000);
    if (IS("sleep_until")) {
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){wall / 1000 + 3}, NULL);
        printf("%d\n", millis(CLOCK_REALTIME) >= (wall / 1000 + 3) * 1000);
    }
    if (IS("sleep_past_a_step")) {
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){wall / 1000 + 5}, NULL);
        printf("%d\n", millis(CLOCK_REALTIME) - (wall / 1000 + 5) * 1000 < 500);
    }
    if (IS("sleep_past_a_suspension")) {
        clock_nanosleep(CLOCK_BOOTTIME, 0, &(struct timespec){5}, NULL);
        printf("%d\n", (millis(CLOCK_BOOTTIME) - booted) / 1000 == 5);
    }
    if (IS("timer_past_a_suspension")) {
        int timer = timerfd_create(CLOCK_BOOTTIME, 0);
        timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {5}}, NULL), read(timer, &then, 8);
        printf("%d\n", (millis(CLOCK_BOOTTIME) - booted) / 1000 == 5);
    }
    if (IS("monotonic")) {
        int fd = open("time", O_RDWR | O_CREAT, 0600);
        pread(fd, &then, 8, 0), pwrite(fd, &now, 8, 0);
        printf("%d\n", now >= then), pause();
    }
}

// It has no size or unwinding table, so it might be a table of constants.
void nameless(void);
__asm__(".pushsection .text; .balign 4096; .cfi_startproc; ret; .cfi_endproc; nameless: rdrand %rax; ret\n"
        ".balign 4096; .cfi_startproc; ret; .cfi_endproc; .popsection");

// Each has `rdrand` and `ret` as the constant of a `mov`.
void jumps_inside(void), inside(void);
__asm__(".pushsection .text; .balign 4096; jumps_inside: .cfi_startproc; jmp . + 4; movabs $0xc3f0c70f48, %rax; ret; .cfi_endproc\n"
        ".balign 4096; .cfi_startproc; inside = . + 2; movabs $0xc3f0c70f48, %rax; ret; .cfi_endproc\n"
        ".balign 4096; .cfi_startproc; ret; .cfi_endproc; .popsection");

// Nothing names the address of this one.
extern const char holds_rdrand[];
__asm__(".pushsection .text; .balign 4096; holds_rdrand: .cfi_startproc; movabs $0xc3f0c70f48, %rax; ret; .cfi_endproc\n"
        ".balign 4096; .cfi_startproc; ret; .cfi_endproc; .popsection");

extern const char yields[];
__asm__(".pushsection .text; yields: .cfi_startproc; mov $24, %eax; syscall; ret; .cfi_endproc; .popsection");

static void use_rare_feature(const char *name) {
    static const char constant[4096] __attribute__((aligned(4096))) = "x";
    if (IS("misaligned_rcpps")) __asm__ volatile("rcpps 1(%0), %%xmm0" :: "r"(constant) : "xmm0");
    if (IS("rdrand")) __asm__ volatile("rdrand %%rax" ::: "rax");
    if (IS("fsin")) __asm__ volatile("fld1; fsin; fstp %st(0)");
    if (IS("urgent_data")) send(socket(AF_INET, SOCK_STREAM, 0), "!", 1, MSG_OOB);
    if (IS("stop")) raise(SIGSTOP);
    if (IS("size_limit")) setrlimit(RLIMIT_FSIZE, &(struct rlimit){4096, -1});
    if (IS("patch_constant")) mprotect((void *)constant, 4096, PROT_READ | PROT_WRITE);
    if (IS("far_end_of_reservation")) mprotect(mmap(NULL, 8L << 40, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (7L << 40), 4096, PROT_WRITE);
    if (IS("shared_code")) mmap(NULL, 4096, PROT_WRITE | PROT_EXEC, MAP_SHARED | MAP_ANONYMOUS, -1, 0), fork();
    if (IS("growing_shared_memory")) {
        void *shared = mmap(NULL, 4096, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        if (fork()) syscall(SYS_mremap, shared, 4096, 8192, 1);
    }
    if (IS("ipv6_multicast")) connect(socket(AF_INET6, SOCK_DGRAM, 0), &(struct sockaddr_in6){AF_INET6, 1, 0, {0xff, 2}}, 28);
    if (IS("huge_file")) ftruncate(creat("file", 0600), 64L << 30);
    if (IS("file_limit") && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, 3})) dup(0);
    if (!strncmp(name, "generated", 9)) {
        char *page = mmap(NULL, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memset(page, IS("generated_among_code") ? 0x90 : 0, 8192), page[200] = 0xc3;
        char *code = page + (IS("generated_across_pages") ? 4094 : 100);
        // The page has run before, with other code.
        ((void (*)(void))memcpy(page, "\xc3", 1))();
        ((void (*)(void))memcpy(code, IS("generated_fsin") ? "\xd9\xe8\xd9\xfe\xc3" : "\x48\x0f\xc7\xf0\xc3", 5))();
    }
    if (!strncmp(name, "hidden", 6)) {
        char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        // A jump to `rdrand` or `fsin`, and a `ret`, which are the constant of a `mov`.
        memcpy(memset(page, 0x90, 4096) + 200, "\xeb\x02\x48\xb8\x48\x0f\xc7\xf0\xc3\x90\x90\x90\xc3", 13);
        if (IS("hidden_fsin")) memcpy(page + 204, "\xd9\xe8\xd9\xfe", 4);
        // The page first runs as a disassembler would read it.
        ((void (*)(void))page + 202)();
        ((void (*)(void))page + (IS("hidden_behind_a_pointer") ? 204 : 0))();
    }
    if (IS("refill")) {
        for (int round = 0; round < 4; round++) {
            struct timespec before, after;
            clock_gettime(CLOCK_MONOTONIC, &before);
            volatile char *bytes = malloc(300 << 20);
            for (int at = 0; at < 300 << 20; at += 4096) bytes[at] = 1;
            free((char *)bytes), clock_gettime(CLOCK_MONOTONIC, &after);
            printf("%d\n", (after.tv_sec - before.tv_sec) * 1000000000 + after.tv_nsec - before.tv_nsec > 100000);
        }
    }
    if (IS("lazy_free")) {
        char *bytes = mmap(NULL, 300 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (int at = 0; at < 300 << 20; at += 4096) bytes[at] = 1;
        madvise(bytes, 300 << 20, MADV_FREE), printf("%d\n", bytes[0]);
    }
    if (IS("computed_jump_into_an_instruction")) ((void (*)(void))(holds_rdrand + (volatile int){2}))();
    if (IS("copy_of_own_code"))
        ((void (*)(void))memcpy(mmap(NULL, 4096, PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), (const char *volatile){yields}, 8))();
    if (IS("jump_into_own_instruction")) jumps_inside();
    if (IS("pointer_into_own_instruction")) ((void (*volatile)(void)){inside})();
    if (IS("scattered_mappings") || IS("scattered_mappings_and_fork")) {
        char *first = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (1L << 30);
        for (long page = 0; page < (IS("scattered_mappings") ? 40000 : 20000); page++)
            mmap(first + page * 8192, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (IS("scattered_mappings_and_fork")) puts("mapped"), fflush(stdout), fork();
    }
    for (int turn = 0; IS("scattered_mappings_in_turn") && turn < 5; turn++) {
        int unmapped[2];
        pipe(unmapped);
        if (fork()) { read(unmapped[0], &(char){0}, 1); continue; }
        char *all = mmap(NULL, 7000 * 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (long page = 0; page < 7000; page++) munmap(all + page * 8192, 4096);
        munmap(all, 7000 * 8192), write(unmapped[1], "", 1), pause();
    }
    for (int turn = 0; IS("guarded_heaps_in_turn") && turn < 5; turn++) {
        int shrunk[2];
        pipe(shrunk);
        if (fork()) { read(shrunk[0], &(char){0}, 1); continue; }
        char *all = (sbrk(4096 - (long)sbrk(0) % 4096), sbrk(7000 * 8192));
        for (long page = 0; page < 7000; page++) mprotect(all + page * 8192, 4096, PROT_NONE);
        sbrk(-7000 * 8192), write(shrunk[1], "", 1), pause();
    }
    if (IS("foreign_address")) mmap((void *)(1L << 40), 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    if (IS("rdrand_among_constants")) ((void (*volatile)(void)){nameless})();
    if (IS("address_limit") && !setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, -1})) mmap(NULL, 1 << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (IS("data_limit") && !setrlimit(RLIMIT_DATA, &(struct rlimit){1 << 24, -1})) sbrk(1 << 24);
    if (IS("process_limit") && !setrlimit(RLIMIT_NPROC, &(struct rlimit){1, -1})) fork();
    if (IS("cpu_limit") && !setrlimit(RLIMIT_CPU, &(struct rlimit){1, -1})) for (;;) getppid();
    if (IS("timestamp")) {
        int pair[2];
        socketpair(AF_UNIX, SOCK_DGRAM, 0, pair), setsockopt(pair[0], SOL_SOCKET, SO_TIMESTAMP, &(int){1}, 4), write(pair[1], "", 1);
        recvmsg(pair[0], &(struct msghdr){.msg_control = (long[8]){0}, .msg_controllen = 64}, 0);
    }
    if (IS("low_water_mark")) setsockopt(socket(AF_INET, SOCK_STREAM, 0), SOL_SOCKET, SO_RCVLOWAT, &(int){9}, 4);
    if (IS("corked_datagram")) send(socket(AF_INET, SOCK_DGRAM, 0), "!", 1, MSG_MORE);
    if (IS("signal_on_input")) fcntl(0, F_SETFL, O_ASYNC);
    if (IS("seal")) fcntl(memfd_create("m", MFD_ALLOW_SEALING), F_ADD_SEALS, F_SEAL_WRITE);
    if (IS("cpu_timer")) setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {1}}, NULL);
    if (IS("low_mapping")) mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    if (IS("store_across_a_ring")) {
        int fd = open("ring", O_RDWR | O_CREAT, 0600), access = PROT_READ | PROT_WRITE;
        char *ring = (ftruncate(fd, 4096), mmap(NULL, 8192, access, MAP_SHARED, fd, 0));
        mmap(ring + 4096, 4096, access, MAP_SHARED | MAP_FIXED, fd, 0);
        *(volatile long *)(ring + 4092) = 1;
    }
}

static char *reserve(long hint, long bytes, int access, int flags) {
    return mmap((void *)hint, bytes, access, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

// Those that need their address abort only without it. The others make do, and then abort anyway.
static void choose_address(const char *name) {
    const long wanted = 60L << 40;
    char *given;
    if (IS("needs_hint") && (given = reserve(wanted, 1 << 30, PROT_NONE, 0)) != (char *)wanted) munmap(given, 1 << 30), abort();
    if (IS("needs_low_hint") && reserve(1 << 30, 4096, PROT_WRITE, 0) != (char *)(1 << 30)) exit(1);
    if (IS("needs_free_address") && reserve(wanted, 4096, PROT_NONE, MAP_FIXED_NOREPLACE) == MAP_FAILED) abort();
    if (IS("needs_many_addresses") && reserve(0, 8L << 40, PROT_READ, MAP_NORESERVE) == MAP_FAILED) abort();
    if (IS("uses_other_address")) *reserve(wanted, 4096, PROT_WRITE, 0) = 1, abort();
    if (IS("used_other_address")) *(given = reserve(wanted, 4096, PROT_WRITE, 0)) = 1, munmap(given, 4096), abort();
    if (IS("opens_other_address")) mprotect(reserve(wanted, 8192, PROT_NONE, 0), 4096, PROT_WRITE), abort();
    if (IS("gives_up_hinting")) munmap(reserve(wanted, 4096, PROT_NONE, 0), 4096), reserve(0, 8192, PROT_NONE, 0), abort();
}

int main(int count, char **arguments) {
    pthread_t thread;
    use_clock(arguments[1]);
    use_rare_feature(arguments[1]);
    choose_address(arguments[1]);
    if (!strcmp(arguments[1], "await_sigterm")) {
        signal(SIGTERM, tell);
        pthread_create(&thread, NULL, await_telling, NULL), pthread_join(thread, NULL);
    }
    if (!strcmp(arguments[1], "list")) {
        for (char name[] = "a"; *name < 'h'; ++*name) creat(name, 0600);
        DIR *directory = opendir(".");
        for (struct dirent *entry; (entry = readdir(directory));) puts(entry->d_name);
    }
    if (!strcmp(arguments[1], "read_only_file")) {
        int fd = open("file", O_WRONLY | O_CREAT, 0400);
        printf("%d\n", fd >= 0), fsync(fd), fsync(open(".", O_RDONLY)), pause();
    }
    if (!strcmp(arguments[1], "wild")) scribble((int *)16);
    if (!strcmp(arguments[1], "io_uring")) return syscall(SYS_io_uring_setup, 8, (int[30]){[2] = 2 /* SQPOLL */}) < 0;
    if (!strcmp(arguments[1], "pidfd")) return syscall(SYS_pidfd_open, getpid(), 0) < 0;
    if (!strcmp(arguments[1], "openat2")) return syscall(SYS_openat2, AT_FDCWD, ".", (long[3]){0}, 24) < 0;
    if (!strcmp(arguments[1], "int_0x80")) __asm__ volatile("mov $20, %%eax; int $0x80" ::: "rax");
    if (!strcmp(arguments[1], "empty_loop")) pthread_create(&thread, NULL, loop_for_ever, NULL), sleep(9);
    if (!strcmp(arguments[1], "pausing_loop")) pause_for_ever();
    if (!strcmp(arguments[1], "loop_until_alarm")) signal(SIGALRM, leave), alarm(3), loop_for_ever(NULL);
    if (!strcmp(arguments[1], "loop_until_released")) {
        pthread_create(&thread, NULL, release_late, NULL);
        while (!is_released) {}
    }
    if (!strcmp(arguments[1], "inversion")) {
        for (long first = 0; first < 2; first++) pthread_create(&thread, NULL, take_both, (void *)first);
        sleep(9);
    }
    if (!strncmp(arguments[1], "broken_", 7)) {
        int ends[2];
        pipe(ends);
        if (!strcmp(arguments[1], "broken_connection")) {
            struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
            int listener = socket(AF_INET, SOCK_STREAM, 0);
            bind(listener, (void *)&address, sizeof address), listen(listener, 1);
            connect(ends[1] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address);
            ends[0] = accept(listener, NULL, NULL);
        }
        close(ends[0]);
        if (!fork()) for (;;) write(ends[1], "x", 1), usleep(100000);
        sleep(2);
    }
    if (!strcmp(arguments[1], "graceful")) {
        signal(SIGTERM, note);
        printf("woken with %u seconds left\n", sleep(5));
    }
    if (!strcmp(arguments[1], "mapped")) {
        int fd = open("count", O_RDWR | O_CREAT, 0600);
        ftruncate(fd, 4096), fsync(fd), fsync(open(".", O_RDONLY));
        int *boots = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
        printf("%d\n", ++*boots);
        pause();
    }
    return 0;
}
