// Maps a guard page over an unused part of its main stack, as a JVM does on the thread that starts it.
// If that fails, it writes an error report to a file before it exits.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    void *guard = (void *)(((uintptr_t)&argc & ~4095UL) - (512 << 10));
    if (mmap(guard, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != guard) {
        perror("no guard page");
        dprintf(open("error.log", O_CREAT | O_WRONLY, 0644), "no guard page\n");
        return 1;
    }
    while (argc == 1) pause();
}
