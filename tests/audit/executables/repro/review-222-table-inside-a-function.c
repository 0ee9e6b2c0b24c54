// Reads a table that lies inside a function and that only a pointer names. It aborts if that has changed.
#include <stdlib.h>
#include <unistd.h>

extern const unsigned char table[];
static const unsigned char *volatile pointer = table;
// The table reads as a locked addition and a return, to which the jump before it could lead.
__asm__(".pushsection .text; .cfi_startproc; jmp *%rdi; table: .byte 0xf0, 1, 7, 0xc3; .cfi_endproc; .popsection");

int main(int count, char **arguments) {
    if (pointer[0] != 0xf0) abort();
    while (count == 1) pause();
}
