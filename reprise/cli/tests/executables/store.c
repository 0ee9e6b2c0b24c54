// A one-key store that is its own client. The variable BUG chooses a mistake for it to make.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef KEY
#define KEY "key"
#endif
#ifndef FORMAT
#define FORMAT '1'
#endif

static int has_bug(const char *name) { return !strcmp(getenv("BUG") ?: "", name); }

static void assert_always(const char *message, int holds) {
    FILE *sdk = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "a");
    fprintf(sdk,
            "{\"antithesis_assert\":{\"hit\":true,\"must_hit\":true,\"assert_type\":\"always\","
            "\"message\":\"%s\",\"condition\":%s}}\n",
            message, holds ? "true" : "false");
    fclose(sdk);
}

// Runs code that was not in the executable, as a just-in-time compiler does.
static unsigned run_generated(const char *code, size_t bytes) {
    void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return ((unsigned (*)(void))memcpy(page, code, bytes))();
}

static void fill(size_t bytes) {
    volatile char *memory = malloc(bytes);
    for (size_t at = 0; at < bytes; at += 4096) memory[at] = 1;
}

// The file holds the format's number and the value.
static void recover(void) {
    char saved[18] = "?nil";
    int file = open("value", O_RDONLY), is_restart = file >= 0;
    if (is_restart && read(file, saved, 17) != 17) strcpy(saved, "?torn");
    fsync(open(".", O_RDONLY));
    printf("history: 1 read " KEY "\nhistory: 1 ok %s\n", saved[0] ? saved + 1 : "torn");
    assert_always("the store starts empty", !(is_restart && has_bug("assertion")));
    if (has_bug("endless_loop")) for (;;) {}
    if (has_bug("counting_loop")) for (volatile unsigned turns = 0;; turns++) {}
    if (has_bug("generated_rdtsc")) {
        unsigned first = __builtin_ia32_rdtsc(), second = run_generated("\x0f\x31\xc3", 3);
        unsigned third = run_generated("\x0f\x01\xf9\xc3", 4); // rdtscp; ret
        assert_always("there is one cycle counter", second - first < 1000 && third - second < 1000);
    }
    if (has_bug("generated_cpuid")) {
        // push rbx; mov eax, 1; cpuid; pop rbx; ret
        unsigned model = run_generated("\x53\xb8\x01\0\0\0\x0f\xa2\x5b\xc3", 10);
        assert_always("the processor is a Westmere", model == 0x206c2);
    }
    if (!is_restart) return;
    if (has_bug("segfault")) *(volatile int *)8 = 1;
    if (has_bug("memory")) for (;;) fill(64 << 20);
    if (has_bug("panic")) fprintf(stderr, "thread 'main' panicked at src/store.rs:7:1:\noops\n");
    if (has_bug("logged_panic")) puts("{\"msg\":\"panicked at src/store.rs:7:1:\\noops\"}");
    if (has_bug("wrong_read_then_unsupported")) puts("history: 1 read " KEY "\nhistory: 1 ok invented");
    if (has_bug("mostly_unsupported") && saved[16] == '0') abort();
    if (strstr(getenv("BUG") ?: "", "unsupported")) syscall(SYS_kexec_load, 0, 0, 0, 0);
    if (has_bug("32_bit_call")) __asm__ volatile("mov $20, %%eax; int $0x80" ::: "rax");
    if (has_bug("generated_32_bit_call")) run_generated("\xb8\x14\0\0\0\xcd\x80\xc3", 8);
    if (has_bug("format") && saved[0] != FORMAT) {
        fprintf(stderr, "the file has an unknown format\n");
        exit(1);
    }
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (count != 2 || access(arguments[1], R_OK)) {
        fprintf(stderr, "usage: store CONFIGURATION\n");
        return 2;
    }
    if (has_bug("unfinished_line") && open("started", O_CREAT | O_EXCL, 0600) >= 0) {
        printf("history: 1");
        return 0;
    }
    for (recover();; usleep(100000)) {
        unsigned long bits;
        char value[18];
        if (getrandom(&bits, sizeof bits, 0) < 0) abort();
        snprintf(value, sizeof value, "%c%016lx", FORMAT, bits);
        printf("history: 1 write " KEY " %s\n", value + 1);
        int file = open("next", O_WRONLY | O_CREAT | O_TRUNC, 0600), directory = open(".", O_RDONLY);
        if (write(file, value, 17) != 17 || fsync(file) || rename("next", "value")) abort();
        if (!has_bug("unsynced_rename") && !has_bug("mode 2")) fsync(directory);
        printf("history: 1 ok\n");
        close(file);
        close(directory);
    }
}
