// Calls a function of a library that it has closed, which is a segfault on Linux.
#include <dlfcn.h>
#include <unistd.h>

int main(void) {
    void *library = dlopen("libm.so.6", RTLD_NOW);
    double (*absolute)(double) = dlsym(library, "fabs");
    if (!absolute || dlclose(library)) return 1;
    absolute(1);
    for (;;) pause();
}
