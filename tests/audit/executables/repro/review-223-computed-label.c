// Calls into a loop that waits for a flag, at an offset from the start of its function.
#include <unistd.h>

extern const char await[];
__asm__(".pushsection .text; await: .cfi_startproc; 1: mov (%rdi), %eax; test %esi, %esi; je 1b; ret; .cfi_endproc; .popsection");

int main(int count, char **arguments) {
    volatile int offset = 4;
    ((void (*)(int *, int))(await + offset))(&(int){0}, 1);
    while (count == 1) pause();
}
