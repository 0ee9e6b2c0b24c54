// Generated code that cannot run where it is calls compiled code, so that each return faults.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static unsigned long sum, calls;

static void compiled(void) {
    char text[24];
    sum = sum * 31 + __sync_add_and_fetch(&calls, 1);
    if (calls % 1000 == 0) sum += sprintf(text, "%lu", sum) + (getpid() > 0);
}

int main(int count, char **words) {
    // push rax; call rdi; pop rax; ret; and a `cpuid` that never runs
    void (*generated)(void (*)(void)) = mmap(0, 4096, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(generated, "\x50\xff\xd7\x58\xc3\x0f\xa2", 7);
    for (int left = atoi(words[1]); left > 0; left--) generated(compiled);
    printf("%lu %lu\n", calls, sum);
}
