// Stores to a table that it has sealed.
#include <sys/mman.h>
#include <unistd.h>

static volatile char table[4096] __attribute__((aligned(4096)));

int main(void) {
    mprotect((void *)table, sizeof table, PROT_READ);
    table[0] = 1;
    for (;;) pause();
}
