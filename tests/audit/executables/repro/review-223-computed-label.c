// Jumps into a loop that waits for a flag, at a label whose address it computes from another.
#include <unistd.h>

void await(int *flag);
__asm__(".pushsection .text; await: .cfi_startproc; mov $1, %eax; lea 1f(%rip), %rcx; add $2f - 1f, %rcx\n"
        "test %rdi, %rdi; je 1f; jmp *%rcx; 1: mov (%rdi), %eax; 2: test %eax, %eax; je 1b; ret; .cfi_endproc; .popsection");

int main(int count, char **arguments) {
    await(&(int){0});
    while (count == 1) pause();
}
