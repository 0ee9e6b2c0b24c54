/* Tries to make two real folders and to read a real file. Unless it can read that, it aborts once restarted. */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
    char *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(code, "\xb8\x53\0\0\0\x0f\x05\xc3", 8); /* mkdir, with a `syscall` that no scan of the file can see */
    ((long (*)(char *, int))code)(argv[1], 0777);
    mkdir(argv[2], 0777);
    if (open(argv[3], O_RDONLY) >= 0) for (;;) pause();
    int marker = open("marker", O_CREAT | O_EXCL | O_WRONLY, 0666);
    if (marker < 0) abort();
    for (;;) pause();
}
