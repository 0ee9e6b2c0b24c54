// Aborts if it cannot open a file in a way that Linux refuses.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "read-only")) {
        // Root may write any file.
        if (geteuid() == 0 && setuid(65534)) return 2;
        close(open("sealed", O_WRONLY | O_CREAT, 0400));
        if (open("sealed", O_WRONLY) < 0) abort();
    } else if (open("name/", O_WRONLY | O_CREAT, 0600) < 0) {
        abort();
    }
    for (;;) pause();
}
