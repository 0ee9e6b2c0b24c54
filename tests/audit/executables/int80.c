// Makes the directory argv[1] with a 32-bit system call, in code that is generated at run time.
#include <string.h>
#include <sys/mman.h>

// The call takes 32-bit pointers, so link this with -no-pie.
static char path[4096];

int main(int argc, char **argv) {
  char *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  // push rbx; mov eax, 39; mov ebx, edi; mov ecx, esi; int 0x80; pop rbx; ret
  memcpy(page, "\x53\xb8\x27\0\0\0\x89\xfb\x89\xf1\xcd\x80\x5b\xc3", 14);
  strcpy(path, argv[1]);
  return ((int (*)(char *, int))page)(path, 0777) != 0;
}
