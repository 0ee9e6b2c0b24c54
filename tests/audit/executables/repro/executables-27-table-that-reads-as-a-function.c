// Its table reads as `mov eax, 39; syscall; ret`.
#include <stdlib.h>
#include <unistd.h>

extern const volatile unsigned char table[8];
__asm__(".pushsection .text; .cfi_startproc; ret; .cfi_endproc\n"
        "table: .byte 0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3; .cfi_startproc; ret; .cfi_endproc; .popsection");

int main(int count, char **arguments) {
    if (table[0] != 0xb8 || table[5] != 0x0f) abort();
    while (count == 1) pause();
    return 0;
}
