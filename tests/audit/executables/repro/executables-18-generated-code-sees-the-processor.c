// Prints what `rdrand` gives in code that the loader has not seen.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long (*draw)(void) = memcpy(page, "\x48\x0f\xc7\xf0\xc3", 5); // rdrand rax; ret
    dprintf(1, "%ld\n", draw());
    for (;;) pause();
}
