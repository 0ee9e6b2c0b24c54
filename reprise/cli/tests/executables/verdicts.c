// Small servers and clients, some of which stop working. The first argument names one.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define IS(it) (!strcmp(name, it))
static const char *name;
static int is_restart;

static void stay(void) { for (;;) pause(); }

static int listen_on(int port) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){!IS("server_without_reuse")}, sizeof(int));
    if (bind(listener, (void *)&(struct sockaddr_in){AF_INET, htons(port)}, 16)) perror("bind"), exit(1);
    listen(listener, 999);
    return listener;
}

// It prints nothing until it has a connection.
static void patient_client(void) {
    struct sockaddr_in server = {AF_INET, htons(5000), {inet_addr("10.0.0.1")}};
    for (;; usleep(100000)) {
        int connection = socket(AF_INET, SOCK_STREAM, 0);
        if (!connect(connection, (void *)&server, 16)) puts("history: 1 read k\nhistory: 1 ok nil");
        close(connection);
    }
}

static void meet(const char *kind, const char *message) {
    dprintf(open(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), O_WRONLY), "{\"antithesis_assert\":{\"hit\":true,"
            "\"must_hit\":true,\"assert_type\":\"%s\",\"message\":\"%s\",\"condition\":true}}\n", kind, message);
}

static void assert_true(void) { meet("always", "fine"); }

// It asks for a byte again and again. Its name says how it shows a reply, and whether it gives up.
static void ask(void) {
    struct sockaddr_in server = {AF_INET, htons(5000), {inet_addr(strstr(name, "second") ? "10.0.0.2" : "10.0.0.1")}};
    if (strstr(name, "lives_once") && is_restart) abort();
    if (strstr(name, "asserts_at_start")) assert_true();
    if (strstr(name, "asserts_once_tried")) sleep(1);
    for (int failures = 0, replies = 0; failures < 30 || !strstr(name, "quits"); usleep(150000)) {
        int connection = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
        char reply[99];
        int is_served = !connect(connection, (void *)&server, 16) && read(connection, reply, sizeof reply) > 0 && *reply != 'E';
        failures = is_served ? 0 : failures + 1;
        if (is_served && strstr(name, "prints")) puts("history: 1 read k\nhistory: 1 ok nil");
        if (is_served && strstr(name, "asserts_once_served") && !replies++) assert_true();
        if (strstr(name, "asserts_once_tried") && !replies++) assert_true();
        if (strstr(name, "asserts_each_outcome")) meet("always", is_served ? "fine" : "it failed cleanly");
        if (strstr(name, "asserts_success_sometimes")) assert_true(), is_served ? meet("sometimes", "served") : 0;
        if (strstr(name, "closes_late")) usleep(1100000);
        close(connection);
    }
    exit(0);
}

// Reads or writes for ever, unless it is the thread that is to get stuck.
static void *work(void *kind) {
    int reads = !strcmp(kind, "reader");
    for (int turn = 0;; turn++, usleep(50000)) {
        reads ? puts("history: r read a") : printf("history: w write b %d\n", turn);
        if (strstr(name, kind) && turn == atoi(getenv("TURNS"))) stay();
        if (IS("threads_stuck_after_restart") && is_restart && !reads) stay();
        puts(reads ? "history: r ok nil" : "history: w ok");
    }
}

// It writes once, gives up on that write if it was paused meanwhile, and then only reads.
static void write_once(void) {
    int started = time(NULL);
    puts("history: w write b 1"), sleep(1);
    if (time(NULL) < started + 2) puts("history: w ok");
    for (;; usleep(50000)) puts("history: r read a\nhistory: r ok nil");
}

// Speaks enough of the Redis protocol for the ready-made clients.
static void redis(void) {
    static char values[1 << 16][16];
    signal(SIGPIPE, SIG_IGN);
    for (int listener = listen_on(6379), started = time(NULL);;) {
        int connection = accept(listener, NULL, NULL);
        char request[999] = "", verb[9], value[16];
        unsigned key;
        if (IS("redis_wedges") && time(NULL) > started + 7) stay();
        for (int got = 0, lines = 0; lines <= 2 * atoi(request + 1) && read(connection, request + got, 1) > 0;)
            lines += request[got++] == '\n';
        int words = sscanf(request, "%*s %*s %8s %*s k%u %*s %15s", verb, &key, value);
        if (words == 3) strcpy(values[key], value), dprintf(connection, "+OK\r\n");
        else if (!*values[key]) dprintf(connection, "$-1\r\n");
        else {
            int excess = IS("redis_wrong_length") && rand() % 4 == 0;
            dprintf(connection, "$%zu\r\n%s\r\n", strlen(values[key]) + excess, values[key]);
        }
        close(connection);
    }
}

static volatile int is_told;
static void *tell(void *unused) { return (void *)(long)(is_told = 1); }

static void *tell_late(void *unused) { return usleep(1000), tell(NULL); }
static int work_unless_told(unsigned *state) { return rand_r(state), !is_told; }

// Nothing in the loop itself shows that it waits.
static void work_until_told(void) {
    int is_late = IS("work_until_told_late");
    pthread_create(&(pthread_t){0}, NULL, is_late ? tell_late : tell, NULL);
    if (is_late) usleep(10);
    for (unsigned state = 1; work_unless_told(&state);) {}
}

// The loop is too short to hold a jump.
static void spin_without_room(void) {
    pthread_create(&(pthread_t){0}, NULL, tell_late, NULL), usleep(10);
    __asm__ volatile("1: mov (%0), %%ecx; jrcxz 1b" ::"D"(&is_told) : "rcx");
}

static volatile unsigned long turns;
static void scan_log(void) { for (int turn = 0; turn < 999000; turn++) turns++; }
static void poll_peers(void) { turns++; }

static void *tick(void *unused) { for (;;) usleep(10000); }

static void loop_beside_a_timer(void) {
    pthread_create(&(pthread_t){0}, NULL, tick, NULL);
    for (;;) poll_peers();
}

static void loop_over_functions(void) {
    pthread_create(&(pthread_t){0}, NULL, tell_late, NULL), usleep(10);
    for (;;) scan_log(), poll_peers();
}

// Nearly all the time goes to `wait_for_votes`, and nothing ever returns.
#define TAIL_CALLS __attribute__((noipa, optimize("O2")))
TAIL_CALLS static void wait_for_votes(void);
TAIL_CALLS static void call_election(void) { turns++, wait_for_votes(); }
TAIL_CALLS static void wait_for_votes(void) {
    for (int turn = 0; turn < 999000; turn++) turns++;
    call_election();
}

// The same through pointers, in memory and in a register.
TAIL_CALLS static void await_answer(void), read_answer(void), announce(void);
static void (*after_waiting)(void), (*volatile after_reading)(void) = announce, (*volatile after_announcing)(void) = await_answer;
TAIL_CALLS static void announce(void) { turns++, after_announcing(); }
TAIL_CALLS static void read_answer(void) {
    void (*next)(void) = after_reading;
    __asm__("" : "+r"(next));
    next();
}
TAIL_CALLS static void await_answer(void) {
    for (int turn = 0; turn < 999000; turn++) turns++;
    after_waiting();
}

static jmp_buf retry;
static void give_up(void) { scan_log(), longjmp(retry, 1); }
static void attempt(void) { give_up(); }
static void loop_by_jumps(void) { setjmp(retry), attempt(); }

static void use_memory(long mib) {
    volatile char *pieces[64];
    for (int piece = 0; piece < mib / 100; piece++) {
        pieces[piece] = malloc(100 << 20);
        for (int at = 0; at < 100 << 20; at += 4096) pieces[piece][at] = 1;
    }
    for (int piece = 0; piece < mib / 100; piece++) if (!pieces[piece][4096]) abort();
}

// The last steps are small, so what else the simulator holds decides which of them is one too many.
static void write_large_file(void) {
    static char piece[1 << 20];
    int file = open("large", O_WRONLY | O_CREAT | O_APPEND, 0600);
    memset(piece, 1, sizeof piece);
    while (lseek(file, 0, SEEK_END) < 1000 << 20) write(file, piece, sizeof piece);
    while (lseek(file, 0, SEEK_END) < 1100 << 20) write(file, piece, 4096), usleep(1);
}

static void run_child(void) {
    int child = fork();
    if (child == 0) {
        if (IS("child_faults")) *(volatile int *)8 = 1;
        if (IS("child_aborts")) abort();
        stay();
    }
    if (IS("child_is_killed")) kill(child, SIGABRT);
    wait(NULL);
}

// A child's `dlclose` leaves the library to its parent, and a library can be opened again.
static void close_library(void) {
    for (int round = 0; round < 2; round++) {
        void *library = dlopen("libm.so.6", RTLD_NOW);
        double (*volatile cosine)(double) = dlsym(library, "cos");
        if (fork() == 0) {
            dlclose(library), usleep(2000);
            if (IS("closed_library_in_a_child")) cosine(0);
            _exit(0);
        }
        usleep(1000), cosine(1), wait(NULL), cosine(1), dlclose(library);
        if (IS("closed_library_in_use")) cosine(0);
    }
}

// It has no unwinding table or size, and ends in a byte that is no instruction, so the loader
// leaves it alone. It has a page to itself.
void make_directory(const char *path);
__asm__(".pushsection .text; .balign 4096; make_directory: mov $83, %eax; mov $0755, %esi; syscall; ret\n"
        ".byte 6; .balign 4096; .popsection");

static void *generate(const void *code, size_t bytes) {
    void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return memcpy(page, code, bytes);
}

int main(int count, char **arguments) {
    name = arguments[1];
    setvbuf(stdout, NULL, _IOLBF, 0);
    is_restart = open("started", O_CREAT | O_EXCL, 0600) < 0;
    if (strstr(name, "server")) {
        const char *reply = IS("server_errs_after_restart") && is_restart ? getenv("ERROR") ?: "E" : getenv("ANSWER") ?: "!";
        int is_deaf = IS("deaf_server") || IS("server_deaf_after_restart") && is_restart;
        for (int listener = listen_on(is_deaf ? 5001 : 5000), peer;; close(peer))
            if (peer = accept(listener, NULL, NULL), getenv("REPLY")) send(peer, reply, strlen(reply), MSG_NOSIGNAL);
    }
    if (!strncmp(name, "ask", 3)) ask();
    if (IS("patient_client")) patient_client();
    if (strstr(name, "work_until_told")) work_until_told();
    if (IS("spin_without_room")) spin_without_room();
    if (IS("loop_beside_a_timer")) loop_beside_a_timer();
    if (IS("loop_over_functions")) loop_over_functions();
    if (IS("call_election")) call_election();
    if (IS("announce")) after_waiting = read_answer, announce();
    if (IS("loop_by_jumps")) loop_by_jumps();
    if (IS("use_memory")) use_memory(atol(arguments[2]));
    if (IS("large_file") || is_restart && IS("large_file_after_restart")) write_large_file();
    if (IS("write_once")) write_once();
    if (IS("gives_up")) return puts("history: 1 read k"), 0;
    if (IS("late_client")) sleep(2), patient_client();
    if (strstr(name, "threads")) pthread_create(&(pthread_t){0}, NULL, work, "reader"), work("writer");
    if (IS("slow_redis")) sleep(20);
    if (strstr(name, "redis")) redis();
    if (strstr(name, "closed_library")) close_library(), stay();
    if (strstr(name, "child")) run_child();
    if (IS("execute")) execl(arguments[2], arguments[2], NULL);
    if (IS("pthread_exit")) pthread_create(&(pthread_t){0}, NULL, (void *)pthread_exit, NULL);
    if (is_restart && strstr(name, "refused") && inotify_init() < 0) {
        if (IS("refused_and_panics")) puts("thread 'main' panicked at src/main.rs:4:7:");
        if (IS("refused_and_crashes")) *(volatile int *)8 = 1;
        if (IS("refused_and_reports")) dprintf(creat("error.log", 0600), "no inotify\n");
        if (IS("refused_and_lingers")) usleep(5000);
        return 1;
    }
    if (IS("skipped")) make_directory(arguments[2]);
    if (IS("generated")) ((void (*)(const char *))generate(make_directory, 13))(arguments[2]);
    if (is_restart && IS("generated_32_bit_call")) ((void (*)(void))generate("\xb8\x14\0\0\0\xcd\x80\xc3", 8))();
    if (IS("assert")) dprintf(open(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), O_WRONLY), "%s\n", arguments[2]);
    stay();
}
