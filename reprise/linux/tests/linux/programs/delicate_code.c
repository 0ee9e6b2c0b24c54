// Code that is easy to break by rewriting or copying it. It prints the same on Linux and in the simulator.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>

#define FUNCTION(name, code) \
    long name(void *);       \
    __asm__(".pushsection .text; " #name ": .cfi_startproc\n" code "\n.cfi_endproc; .popsection");

static long word = 3;

// Go keeps the flags across the call that clears a structure.
FUNCTION(flags_across_a_call, "xor %eax, %eax; 1: inc %eax; cmp $5, %eax; call 3f; je 2f\n"
                              "cmp $9, %al; nop; ja 2f; jmp 1b; 2: ret; 3: ret")

// Only `goto *(&&base + offset)` leads to the label, as in glibc's `printf`.
FUNCTION(label_at_an_offset, "mov $9, %eax; lea 1f(%rip), %rcx; add $2f - 1f, %rcx; test %rdi, %rdi; je 1f; jmp *%rcx\n"
                             "1: sub (%rdi), %eax; 2: test %eax, %eax; jg 1b; ret")

// Such a label lies in a loop that waits, before a system call or an exchange, or just at a loop's branch.
#define JUMP_TO_2 "lea 1f(%rip), %rcx; add $2f - 1f, %rcx; test %rdi, %rdi; je 1f; jmp *%rcx\n"
FUNCTION(label_in_a_waiting_loop, "mov $1, %eax;" JUMP_TO_2 "1: mov (%rdi), %eax; 2: test %eax, %eax; je 1b; ret")
FUNCTION(label_before_a_call, "mov $24, %edx;" JUMP_TO_2 "1: inc %edx; 2: mov %edx, %eax; syscall; ret")
FUNCTION(label_at_a_call, "mov $24, %eax;" JUMP_TO_2 "1: mov $999, %eax; 2: syscall; ret")
FUNCTION(label_at_an_exchange, "mov $5, %eax;" JUMP_TO_2 "1: add $1, %eax; 2: xchg %eax, (%rdi); add (%rdi), %eax; ret")
FUNCTION(label_at_a_branch, "mov $9, %eax;" JUMP_TO_2 "1: sub (%rdi), %eax; cmp $0, %eax; 2: jg 1b; ret")

// The first label comes from a pointer, or from a call.
FUNCTION(label_after_a_pointer, "mov $1, %eax; mov 3f(%rip), %rcx; add $2f - 1f, %rcx; jmp *%rcx\n"
                                "1: mov (%rdi), %eax; 2: test %eax, %eax; je 1b; ret; .pushsection .data; .balign 8; 3: .quad 1b; .popsection")
FUNCTION(label_after_a_call, "mov $1, %eax; call 3f; 3: pop %rcx; add $2f - 3b, %rcx; jmp *%rcx\n"
                             "1: mov (%rdi), %eax; 2: test %eax, %eax; je 1b; ret")
FUNCTION(pushed_label_before_a_call, "mov $24, %edx; call 3f; 3: pop %rcx; add $2f - 3b, %rcx; jmp *%rcx\n"
                                     "inc %edx; 2: mov %edx, %eax; syscall; ret")

// These tables read as a locked addition and a system call. The functions that hold them do not name them.
#define TABLE(name, before, after)                                                                              \
    extern const long name##_table;                                                                             \
    FUNCTION(name##_holder, before "; " #name "_table: .byte 0xf0, 1, 7, 0x89, 0xd0, 0x0f, 0x05, " after)
TABLE(pointed_to, "ret", "0xc3")
TABLE(loaded, "jmp *%rdi", "0xc3")
TABLE(no_code, "jmp *%rdi", "0x06, 0xc3")
TABLE(unnamed, "ret", "0x90")
TABLE(before_code, "jmp 1f", "0xc3; 1: mov $24, %eax; syscall; ret")
extern const long last_table;
FUNCTION(last_holder, "ret; last_table: .byte 0xf0, 1, 7, 0x90, 0x90, 0x90, 0x90, 0x90")
static const long *volatile pointers[] = {&pointed_to_table, &no_code_table, &before_code_table, &last_table};
static long table_at_the_end(void *unused) { return *pointers[3]; }
static long table_behind_a_pointer(void *unused) { return *pointers[0]; }
static long table_beside_a_computed_jump(void *unused) { return *pointers[1]; }
static long table_before_code(void *unused) { return *pointers[2] + before_code_holder(NULL); }
static long table_of_another_function(void *unused) { return loaded_table; }
__attribute__((noipa)) static long table_at_an_offset(void *function) { return *(long *)((char *)function + 1); }

FUNCTION(lock_holder, "jmp *%rdi; .byte 0xf0, 1, 7, 0xc3")
static long table_with_a_lock(void *function) { return *(int *)((char *volatile){function} + 2) & 0xff; }

FUNCTION(await, "1: mov (%rsi), %ecx; test %edi, %edi; je 1b; mov $7, %eax; ret")
static long label_in_another_function(void *function) { return ((long (*)(int))((char *volatile){function} + 2))(1); }

// The unwinder leads to such a label, and a compiler puts padding before it.
FUNCTION(label_after_padding, "mov $9, %eax; call 4f; 1: sub (%rdi), %eax; jmp 2f; nop; 3: test %eax, %eax; jg 1b; ret\n"
                              "2: test %eax, %eax; jg 1b; ret; 4: addq $3b - 1b, (%rsp); ret")

// The C library skips a `lock` prefix while there is one thread.
FUNCTION(jump_past_a_prefix, "mov $4, %ecx; 1: test %rdi, %rdi; jne 2f; lock; 2: addq $0x1000, (%rdi)\n"
                             "dec %ecx; jrcxz 3f; jmp 1b; 3: mov (%rdi), %rax; ret")

FUNCTION(exchange_past_a_prefix, "mov (%rdi), %rax; mov $7, %ecx; test %rdi, %rdi; jne 1f; lock; 1: cmpxchg %rcx, (%rdi)\n"
                                 "mov (%rdi), %rax; ret")

// A handler of faults skips the load.
FUNCTION(skipped_load, "mov $3, %eax; 1: mov (%rdi), %ecx; dec %eax; jg 1b; ret")

static void skip(int signal, siginfo_t *info, void *context) {
    ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += 2;
}

// The call reads its target from where it then puts the return address. The opcode of `cpuid` makes it run from a copy.
static long call_through_the_red_zone(void *unused) {
    static const char code[] = "\x48\x8d\x05\x0a\0\0\0\x48\x89\x44\x24\xf8\xff\x54\x24\xf8\xc3\xb8\x0f\xa2\0\0\xc3";
    void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return ((long (*)(void))memcpy(page, code, sizeof code))();
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "skipped_load")) sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = skip, .sa_flags = SA_SIGINFO}, NULL);
#define CASE(name, argument) if (!strcmp(arguments[1], #name)) printf("%ld\n", name(argument));
    CASE(flags_across_a_call, NULL) CASE(label_at_an_offset, &word) CASE(label_after_padding, &word)
    CASE(jump_past_a_prefix, &word) CASE(exchange_past_a_prefix, &word) CASE(skipped_load, NULL)
    CASE(call_through_the_red_zone, NULL)
    CASE(label_in_a_waiting_loop, &word) CASE(label_before_a_call, &word) CASE(label_at_a_call, &word)
    CASE(label_at_an_exchange, &word) CASE(label_at_a_branch, &word) CASE(label_after_a_pointer, &word)
    CASE(label_after_a_call, &word) CASE(pushed_label_before_a_call, &word)
    CASE(table_behind_a_pointer, NULL) CASE(table_beside_a_computed_jump, NULL) CASE(table_before_code, NULL)
    CASE(table_of_another_function, NULL) CASE(table_at_an_offset, unnamed_holder) CASE(table_at_the_end, NULL)
    CASE(table_with_a_lock, lock_holder) CASE(label_in_another_function, await)
}
