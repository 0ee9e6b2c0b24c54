// Each node in turn puts 7,000 guard pages into its heap, and gives that part of the heap back.
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **arguments) {
    usleep((arguments[1][1] - '0') * 500000);
    sbrk(4096 - (long)sbrk(0) % 4096);
    char *all = sbrk(7000 * 8192);
    for (long page = 0; page < 7000; page++) mprotect(all + page * 8192, 4096, PROT_NONE);
    sbrk(-7000 * 8192);
    if (RECOUNT) mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    while (count == 2) pause();
}
