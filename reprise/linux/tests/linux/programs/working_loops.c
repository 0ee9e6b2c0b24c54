// Loops that work until a sleeping thread sets a flag. No function that they call has a preemption
// point.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int is_told;
static volatile long total;
static unsigned state = 1;

static void *tell(void *unused) { return usleep(1000), is_told = 1, NULL; }

static void straight(void) {
    while (!is_told) total += rand_r(&state);
}

static void with_two_arms(void) {
    while (!is_told) total += rand_r(&state) % 3 ? abs(rand_r(&state) - 9) : rand_r(&state) / 7;
}

static void with_a_rare_arm(void) {
    while (!is_told)
        if (__builtin_expect(rand_r(&state) % 999 == 0, 0)) total += rand_r(&state);
}

static void with_an_inner_loop(void) {
    while (!is_told)
        for (int left = rand_r(&state) % 9; left > 0; left--) total += rand_r(&state);
}

__attribute__((noinline)) static int work_unless_told(void) { return total += rand_r(&state), !is_told; }
static int (*volatile work)(void) = work_unless_told;

static void with_the_test_in_a_callee(void) {
    while (work_unless_told()) {}
}

static void with_the_test_behind_a_pointer(void) {
    while (work()) {}
}

static volatile int untold;

static void with_a_test_of_two_variables(void) {
    for (int before = untold; is_told == before && total != -1;) total = (total * 31 + 7) & 0xffff;
}

// Each handler of this interpreter jumps to the next by itself, as Python's do.
#define NEXT goto *handlers[total = (total + 1) & 7 | is_told << 3]
#define HANDLER(number) handler##number: state += number; NEXT;
__attribute__((optimize("no-crossjumping", "no-gcse", "O2"))) static void with_computed_jumps(void) {
    static void *const handlers[16] = {
        &&handler0, &&handler1, &&handler2, &&handler3, &&handler4, &&handler5, &&handler6, &&handler7, [8 ... 15] = &&end,
    };
    HANDLER(0) HANDLER(1) HANDLER(2) HANDLER(3) HANDLER(4) HANDLER(5) HANDLER(6) HANDLER(7)
end:;
}

// Another function names an address inside this one, as a mere number may. That makes it no table.
void with_a_named_arm(void), named_arm(void);
__asm__(".pushsection .text; with_a_named_arm: .cfi_startproc; mov .Larm(%rip), %rax; jmp *%rax; named_arm: nop\n"
        "4: mov is_told(%rip), %ecx; cmp untold(%rip), %ecx; je 4b; ret; .cfi_endproc\n"
        ".cfi_startproc; lea named_arm(%rip), %rax; ret; .cfi_endproc\n"
        ".section .data.rel.ro; .Larm: .quad 4b; .popsection");

// These three give up after so many turns, so that the test fails and does not hang.
static volatile int patience;

// With -O2 such cases go to a cold part of the function, which only the table of the `switch` leads to.
static volatile int command = 4;
__attribute__((cold, noipa)) static void warn(int code) { total += code; }
static void in_a_cold_case(void) {
    switch (command) {
    case 0: total += 3; break;
    case 1: total *= 5; break;
    case 2: total ^= 9; break;
    case 3: warn(1), total = 7; break;
    case 4: warn(2); while (!is_told && --patience) __builtin_ia32_pause(); break;
    case 5: warn(3), total = 8; break;
    }
}

// No jump leads to this loop, as none does to a `catch` block.
void where_an_exception_lands(void);
__asm__(".pushsection .text; where_an_exception_lands: .cfi_startproc; call 2f; ret\n"
        "1: pause; decl patience(%rip); je 3f; cmpl $0, is_told(%rip); je 1b; 3: ret; 2: incq (%rsp); ret; .cfi_endproc; .popsection");

// No instruction of this loop has room for a jump, and its function ends in a computed one.
__attribute__((noipa)) static void work_and_call(volatile int *stop, unsigned *saved, void (*done)(int)) {
    unsigned x = *saved, left = patience;
    do x ^= x << 13, x ^= x >> 17, x ^= x << 5, *saved = x;
    while ((x | 1) * *stop == 0 && --left);
    done(x);
}
static void before_a_tail_call(void) { work_and_call(&is_told, &state, warn); }

static void (*volatile loops[])(void) = {
    straight, with_two_arms, with_a_rare_arm, with_an_inner_loop,
    with_the_test_in_a_callee, with_the_test_behind_a_pointer, with_a_test_of_two_variables, with_computed_jumps,
    with_a_named_arm, in_a_cold_case, where_an_exception_lands, before_a_tail_call,
};

int main(void) {
    for (int index = 0; index < sizeof loops / sizeof *loops; index++) {
        pthread_t thread;
        is_told = 0, patience = 1 << 26;
        pthread_create(&thread, NULL, tell, NULL);
        loops[index]();
        if (!is_told) return 1 + index;
        pthread_join(thread, NULL);
    }
}
