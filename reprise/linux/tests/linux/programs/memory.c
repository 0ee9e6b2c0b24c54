// Uses memory in the ways that the simulator has short cuts for. The first argument names one.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define PAGE 4096L

static char *map(long pages, int protection) {
    return mmap(NULL, pages * PAGE, protection | PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void put_function(char *at, int result) { at[0] = 0xb8, memcpy(at + 1, &result, 4), at[5] = 0xc3; }
static int in_the_file(void) { return 9; }

static void changing_code(void) {
    char *code = map(40, PROT_EXEC), *plain = code + PAGE, *alike = plain + 16 * PAGE, *across = code + 3 * PAGE - 1;
    // It adds up the results of so many calls. The `cpuid` after its end makes its page doubtful.
    int (*sum)(void *, int) = memcpy(code, "\x31\xd2\x52\x56\x57\xff\xd7\x5f\x5e\x5a\x01\xc2\xff\xce\x75\xf2\x92\xc3\x0f\xa2", 20);
    char *functions[] = {code + 100, plain, alike, across};
    int ends[2], status;
    pipe(ends);
    for (int round = 0; round < 12; round++) {
        char *function = functions[round % 4];
        if (round < 4) put_function(function, round);
        else if (round < 8) function[2] = round;
        else write(ends[1], &round, 4), read(ends[0], function + 1, 4);
        for (int it = 0; it < 4 && it <= round; it++) printf("%d\n", sum(functions[it], 3000));
    }
    printf("%d\n", sum(in_the_file, 100)), fflush(stdout);
    if (!fork()) {
        put_function(plain, 77), printf("%d\n", sum(plain, 2)), fflush(stdout);
        mprotect(plain, PAGE, PROT_READ), _exit(sum(plain, 1));
    }
    wait(&status), printf("%d %d\n", WTERMSIG(status), sum(plain, 2));
}

// The kernel could not keep a mapping for each page that differs.
static void scattered_stores(void) {
    long pages = 80000, sum = 0;
    char *memory = map(pages, 0);
    for (long page = 0; page < pages; page += 7) memory[page * PAGE] = 1;
    int child = fork();
    for (long page = 0; page < pages; page += 2) {
        memory[page * PAGE] += child ? 2 : 4;
        if (page % 20000 == 0) usleep(1000);
    }
    for (long page = 0; page < pages; page++) sum += memory[page * PAGE];
    wait(NULL), printf("%ld\n", sum);
}

static void many_programs(char *own_path) {
    int status, successes = 0;
    for (int it = 0; it < 20; it++) if (!fork()) execl(own_path, own_path, "sleep", NULL), _exit(1);
    while (wait(&status) > 0) successes += status == 0;
    printf("%d\n", successes);
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "changing_code")) changing_code();
    if (!strcmp(arguments[1], "scattered_stores")) scattered_stores();
    if (!strcmp(arguments[1], "many_programs")) many_programs(arguments[0]);
    if (!strcmp(arguments[1], "sleep")) usleep(100000);
}
