// Stores far from anything that it has mapped, which is a segfault on Linux.
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    volatile char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // `mincore` fails where nothing is mapped. The search keeps Linux's random layout from mattering.
    for (page += 64 << 20; mincore((void *)page, 4096, &(unsigned char){0}) == 0;) page += 64 << 20;
    *page = 1;
    for (;;) pause();
}
