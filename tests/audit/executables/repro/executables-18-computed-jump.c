// Prints what `rdrand` gives, after computing its address in the middle of a `mov` of a constant.
#include <stdio.h>
#include <unistd.h>

extern const char holder[];
__asm__(".pushsection .text; holder: .cfi_startproc; movabs $0xc3f0c70f48, %rax; ret; .cfi_endproc; .popsection");

int main(void) {
    volatile int offset = 2;
    dprintf(1, "%ld\n", ((long (*)(void))(holder + offset))());
    for (;;) pause();
}
