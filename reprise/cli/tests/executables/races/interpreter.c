// Runs the words of its argument for ever, while another thread checks that no change is under way.
#include <assert.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

static volatile long counts[2];

static void *check(void *unused) {
    for (;; usleep(53000)) assert(counts[0] == counts[1]);
}

// Each statement is that of a table, so no instruction belongs to one place in the script.
static void count(long which) { counts[which]++; }
static void pause_for(long micros) { usleep(micros); }
static void print(long bytes) { write(1, ".", bytes); }

static struct { const char *word; void (*volatile run)(long); long operand; } statements[] = {
    {"sleep", pause_for, 100000}, {"write", print, 1}, {"begin", count, 0}, {"end", count, 1}};

int main(int words, char **arguments) {
    int script[16], length = 0;
    for (char *word = strtok(arguments[1], " "); word; word = strtok(NULL, " "))
        for (int kind = 0; kind < 4; kind++)
            if (!strcmp(word, statements[kind].word)) script[length++] = kind;
    pthread_create(&(pthread_t){0}, NULL, check, NULL);
    for (int next = 0;; next = (next + 1) % length)
        statements[script[next]].run(statements[script[next]].operand);
}
