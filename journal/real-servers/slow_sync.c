// For LD_PRELOAD: each sync takes up to 50 ms longer, as on a busy disk.
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    unsigned luck;
    int result = syscall(SYS_fdatasync, file);
    getrandom(&luck, sizeof luck, 0);
    usleep(luck % 50000);
    return result;
}
