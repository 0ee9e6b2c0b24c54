// Small stores that are their own clients, each right unless BUG is set, and final commands.

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

#define SAY(...) (printf("history: " __VA_ARGS__), putchar('\n'))

static int bug, file, count;
// Every store's state is this log, which is also in a file.
static long items[100000];

static long fresh(void) {
    unsigned long value;
    getrandom(&value, sizeof value, 0);
    return value >> 20 | 1;
}

static void load(void) {
    file = open("log", O_RDWR | O_CREAT, 0600);
    fsync(file);
    long whole = read(file, items, sizeof items) / sizeof *items;
    while (count < whole && items[count]) count++;
}

static void store(long item, int syncs) {
    pwrite(file, &item, sizeof item, count * sizeof item);
    if (syncs) fsync(file);
    items[count++] = item;
}

// The bug is to confirm an item that has not been synced.
static void put(const char *call) {
    long item = fresh();
    SAY("1 %s %ld", call, item);
    store(item, !bug);
    SAY("1 ok");
}

static void show(const char *call, int from) {
    SAY("1 %s", call);
    printf("history: 1 ok");
    for (int i = from; i < count; i++) printf(" %ld", items[i]);
    putchar('\n');
}

static void sets(void) { put("add s"), show("members s", 0); }
static void own(void) { put("push"), show("dump", 0); }
static void unread(void) { put("add s"); }

static void keys(void) {
    SAY("1 read k");
    count ? SAY("1 ok %ld", items[count - 1]) : SAY("1 ok nil");
    put("write k");
}

static void logs(void) {
    static int cursor;
    put("publish l");
    show("poll l reader", cursor);
    cursor = count;
}

// A negative item marks that the oldest was taken.
static void queues(void) {
    put("enqueue q");
    for (;;) {
        int taken = 0, place = 0;
        for (int i = 0; i < count; i++) taken += items[i] < 0;
        while (place < count && (items[place] < 0 || taken--)) place++;
        SAY("1 dequeue q");
        if (place == count) break;
        store(-1, !bug);
        SAY("1 ok %ld", items[place]);
    }
    SAY("1 ok");
    put("enqueue q");
}

// Session 2 reads a replica that lags. The bug is that the writer's session does too.
static void registers(void) {
    put("write k"), put("write k");
    SAY("1 read k"), SAY("1 ok %ld", items[count - 1 - bug]);
    SAY("2 read k"), SAY("2 ok %ld", items[count - 2]);
}

// Every transfer is sent twice. The bug is not to notice.
static void ledger(void) {
    long name = fresh();
    for (int attempt = 0; attempt < 2; attempt++) {
        SAY("1 transfer %ld a b 1", name);
        if (bug || !count || items[count - 1] != name) store(name, 1);
    }
    SAY("1 ok");
    SAY("1 balances a b"), SAY("1 ok %d %d", 99999 - count, 99999 + count);
}

// Two transactions on one snapshot each read the list that the other appends to. The bug is to
// commit both.
static void transactions(void) {
    long x = fresh(), y = fresh();
    SAY("1 txn read %ld append %ld 1", x, y), SAY("2 txn read %ld append %ld 1", y, x);
    SAY("1 ok nil"), SAY("2 %s", bug ? "ok nil" : "fail");
    SAY("1 txn read %ld read %ld", x, y), SAY("1 ok %s [1]", bug ? "[1]" : "[]");
}

// A checker of `own`: the last dump must hold each item that was confirmed before it.
static int check(void) {
    FILE *history = fopen(getenv("REPRISE_HISTORY"), "r");
    char *line = NULL, *dump = NULL, *call, quoted[32];
    int due = 0;
    for (size_t size; getline(&line, &size, history) > 0;) {
        if (!strstr(line, "\"outcome\":\"ok\"")) continue;
        if ((call = strstr(line, "[\"push\",\""))) items[count++] = atol(call + 9);
        if (strstr(line, "[\"dump\"]")) free(dump), dump = strdup(line), due = count;
    }
    for (int i = 0; i < due; i++) {
        sprintf(quoted, "\"%ld\"", items[i]);
        if (!strstr(dump, quoted)) return printf("item %ld is gone\n", items[i]), 3;
    }
    return !due;
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    bug = getenv("BUG") != NULL;
    if (!strcmp(argv[1], "check")) return check();
    if (!strcmp(argv[1], "sleep")) return puts("begun"), sleep(atoi(argv[2])), puts("done"), 0;
    if (!strcmp(argv[1], "final_read")) return show("members s", 0), 0;
    for (load();; usleep(100000)) {
#define MODE(name) if (!strcmp(argv[1], #name)) name();
        MODE(sets) MODE(own) MODE(unread) MODE(logs) MODE(queues)
        MODE(keys) MODE(registers) MODE(ledger) MODE(transactions)
    }
}
