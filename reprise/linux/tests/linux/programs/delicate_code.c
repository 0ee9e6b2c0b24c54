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
}
