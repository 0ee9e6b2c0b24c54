// Races in C. The first argument names one, and a second, `fixed`, selects its correct twin.
// No race needs weak memory ordering. Each aborts when it has done harm.
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

static int is_fixed;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static unsigned draw(unsigned limit) {
    unsigned bits;
    getrandom(&bits, sizeof bits, 0);
    return bits % limit;
}

static void rest(void) { usleep(draw(20000)); }
static void lock_if_fixed(void) { if (is_fixed) pthread_mutex_lock(&mutex); }
static void unlock_if_fixed(void) { if (is_fixed) pthread_mutex_unlock(&mutex); }

// Two counts of the same jobs, of which one is a plain load and a plain store.
static void lost_update(long id) {
    static volatile long plain;
    static atomic_long begun, done;
    for (;; rest()) {
        begun++;
        lock_if_fixed(), plain = plain + 1, unlock_if_fixed();
        long at_least = ++done;
        assert(plain >= at_least);
    }
}

// The same, in one instruction.
static void one_instruction(long id) {
    static volatile long plain;
    static atomic_long done;
    for (;; rest()) {
        if (is_fixed) asm volatile("lock incq %0" : "+m"(plain));
        else asm volatile("incq %0" : "+m"(plain));
        long at_least = ++done;
        assert(plain >= at_least);
    }
}

// That instruction needs no lock if all the threads are kept to one processor.
static void one_processor(long id) {
    if (is_fixed) sched_setaffinity(0, sizeof(long), &(long){1});
    static volatile long plain;
    static atomic_long done;
    for (;; rest()) {
        asm volatile("incq %0" : "+m"(plain));
        long at_least = ++done;
        assert(plain >= at_least);
    }
}

// Nor does it if the others have its thread count for them, in a signal's handler.
static volatile long counted;
static atomic_long counts;

static void count_one(int signal) {
    asm volatile("incq %0" : "+m"(counted));
    long at_least = ++counts;
    assert(counted >= at_least);
}

static void one_thread(long id) {
    signal(SIGUSR1, count_one);
    for (;; rest()) {
        if (id == 0 || !is_fixed) count_one(0);
        else if (counted) tgkill(getpid(), getpid(), SIGUSR1);
    }
}

// Every access is under the mutex, but that is released between the check and the act.
static void check_then_act(long id) {
    static long balance;
    for (;; rest()) {
        long amount = 1 + draw(100);
        pthread_mutex_lock(&mutex);
        if (id == 0 && balance < 50) balance += amount;
        int has_enough = id != 0 && balance >= amount;
        if (!is_fixed) pthread_mutex_unlock(&mutex), pthread_mutex_lock(&mutex);
        if (has_enough) balance -= amount;
        assert(balance >= 0);
        pthread_mutex_unlock(&mutex);
    }
}

// A lock-free list of free blocks. Without a count beside its head, a block that is taken and given
// back while a thread is taking it is given out twice.
static void aba(long id) {
    enum { BLOCKS = 12 };
    static atomic_ulong head;
    static atomic_uint next[BLOCKS + 1], is_taken[BLOCKS + 1];
    unsigned held[BLOCKS / 3], count = 0;
    while (count < BLOCKS / 3) held[count] = id * (BLOCKS / 3) + count + 1, is_taken[held[count++]] = 1;
    for (;; rest()) {
        for (int steps = 1 + draw(4); steps--;) {
            unsigned long old = head, block;
            if (count == BLOCKS / 3 || (count && draw(2))) {
                unsigned place = draw(count);
                block = held[place], held[place] = held[--count], is_taken[block] = 0;
                do next[block] = old;
                while (!atomic_compare_exchange_weak(&head, &old, ((old >> 32) + is_fixed) << 32 | block));
                continue;
            }
            do block = (uint32_t)old;
            while (block && !atomic_compare_exchange_weak(&head, &old, ((old >> 32) + is_fixed) << 32 | next[block]));
            if (block) assert(!atomic_exchange(&is_taken[block], 1)), held[count++] = block;
        }
    }
}

// A reader of a sequence lock forgets to refuse an odd number. It is harmed only if the writer is
// stopped between its two stores. Here the reader also checks first that no write has begun, so it
// must be stopped too, just after that check.
static void two_stops(long id) {
    static volatile long sequence, first, second;
    for (;; rest()) {
        if (id == 0) {
            sequence = sequence + 1, first = first + 1, second = second + 1, sequence = sequence + 1;
        } else if (sequence % 2 == 0) {
            long before = sequence, one = first, other = second;
            if (sequence == before && !(is_fixed && before % 2)) assert(one == other);
        }
    }
}

// The table is published before it is filled. That happens once in the life of a process.
static void early_publication(long id) {
    static long *volatile table;
    for (rest();; rest()) {
        if (!table) {
            pthread_mutex_lock(&mutex);
            if (!table) {
                volatile long *new = calloc(1, sizeof *new);
                if (is_fixed) *new = 7;
                table = (long *)new, *new = 7;
            }
            pthread_mutex_unlock(&mutex);
        }
        assert(*(volatile long *)table == 7);
    }
}

// Processes take tickets from a counter in memory that they share, and each ticket is to have one owner.
struct tickets { volatile long next; atomic_long latest[64]; };

static void take_tickets(struct tickets *shared) {
    if (fork()) fork();
    for (;; rest()) {
        long ticket = is_fixed ? __sync_add_and_fetch(&shared->next, 1) : shared->next + 1;
        if (!is_fixed) shared->next = ticket;
        assert(atomic_exchange(&shared->latest[ticket % 64], ticket) != ticket);
    }
}

// A lone thread moves money between two accounts in a mapped file, and must survive being killed.
// The correct twin keeps both in one word. A single sector holds them, so a power loss tears nothing.
static void torn_record(void) {
    int file = open("accounts", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 4096) || fsync(file)) exit(1);
    volatile int *accounts = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (assert(accounts[0] + accounts[1] == 0);; rest()) {
        int amount = draw(100), first = accounts[0] - amount, second = accounts[1] + amount;
        if (is_fixed) *(volatile uint64_t *)accounts = (uint64_t)second << 32 | (uint32_t)first;
        else accounts[0] = first, accounts[1] = second;
    }
}

static void (*race)(long);
static void *run(void *id) { race((long)id); return NULL; }

int main(int count, char **arguments) {
    is_fixed = count > 2;
    int access = PROT_READ | PROT_WRITE;
    if (!strcmp(arguments[1], "shared_memory")) take_tickets(mmap(0, 4096, access, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    if (!strcmp(arguments[1], "shared_file")) {
        unlink("tickets");
        int file = open("tickets", O_RDWR | O_CREAT, 0600);
        if (ftruncate(file, 4096)) return 1;
        take_tickets(mmap(0, 4096, access, MAP_SHARED, file, 0));
    }
    if (!strcmp(arguments[1], "torn_record")) torn_record();
#define CASE(name) if (!strcmp(arguments[1], #name)) race = name;
    CASE(lost_update) CASE(check_then_act) CASE(aba) CASE(two_stops) CASE(early_publication)
    CASE(one_instruction) CASE(one_processor) CASE(one_thread)
    for (long id = 1; id < 3; id++) pthread_create(&(pthread_t){0}, NULL, run, (void *)id);
    run(0);
}
