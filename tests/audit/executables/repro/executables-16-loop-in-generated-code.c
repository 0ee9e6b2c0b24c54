// Runs generated code that loops until a sleeping thread sets a flag.
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile int is_told;
static void *tell(void *unused) { return usleep(1000), is_told = 1, NULL; }

int main(void) {
    void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(page, "\x83\x3f\0\x74\xfb\xc3", 6); // 1: cmp dword [rdi], 0; je 1b; ret
    pthread_create(&(pthread_t){0}, NULL, tell, NULL);
    ((void (*)(volatile int *))page)(&is_told);
    for (;;) pause();
}
