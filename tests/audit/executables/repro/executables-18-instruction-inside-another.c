// Prints what `rdrand` gives, after jumping to it in the middle of a `mov` of a constant.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(page, 0x90, 4096);
    memcpy(page + 200, "\xeb\x02\x48\xb8\x48\x0f\xc7\xf0\xc3\x90\x90\x90", 12); // jmp; mov rax, (rdrand rax; ret)
    dprintf(1, "%ld\n", ((long (*)(void))page)());
    for (;;) pause();
}
