// Writes synced batches to RocksDB from two threads, reads them back, and prints the history.
#include <pthread.h>
#include <rocksdb/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

// Values are padded, so that a short run fills several memtables and compacts them.
enum { KEYS = 8, THREADS = 2, VALUE_BYTES = 1500, WORD_BYTES = 17 };

static rocksdb_t *db;

static void exit_if(char *error) {
    if (error) {
        fprintf(stderr, "%s\n", error);
        exit(1);
    }
}

static unsigned long draw(void) {
    unsigned long bits;
    if (getrandom(&bits, sizeof bits, 0) < 0) abort();
    return bits;
}

// Reads two keys from one snapshot.
static void read_pair(long thread, const char keys[2]) {
    printf("history: %ld read %c %c\n", thread, keys[0], keys[1]);
    const rocksdb_snapshot_t *snapshot = rocksdb_create_snapshot(db);
    rocksdb_readoptions_t *options = rocksdb_readoptions_create();
    rocksdb_readoptions_set_snapshot(options, snapshot);
    char *values[2], *error = NULL;
    for (int i = 0; i < 2; i++) {
        size_t length;
        values[i] = rocksdb_get(db, options, &keys[i], 1, &length, &error);
        exit_if(error);
    }
    printf("history: %ld ok %.16s %.16s\n", thread, values[0] ?: "nil", values[1] ?: "nil");
    rocksdb_free(values[0]);
    rocksdb_free(values[1]);
    rocksdb_readoptions_destroy(options);
    rocksdb_release_snapshot(db, snapshot);
}

// Writes two keys atomically, with a value that is never written again.
static void write_pair(long thread, const char keys[2]) {
    char value[VALUE_BYTES] = {0}, *error = NULL;
    snprintf(value, WORD_BYTES, "%016lx", draw());
    printf("history: %ld write %c %s %c %s\n", thread, keys[0], value, keys[1], value);
    rocksdb_writebatch_t *batch = rocksdb_writebatch_create();
    for (int i = 0; i < 2; i++) rocksdb_writebatch_put(batch, &keys[i], 1, value, sizeof value);
    rocksdb_writeoptions_t *options = rocksdb_writeoptions_create();
    // With NO_SYNC in the environment, a hunt soon finds a lost write.
    rocksdb_writeoptions_set_sync(options, !getenv("NO_SYNC"));
    rocksdb_write(db, options, batch, &error);
    exit_if(error);
    printf("history: %ld ok\n", thread);
    rocksdb_writeoptions_destroy(options);
    rocksdb_writebatch_destroy(batch);
}

static void *work(void *thread) {
    for (;;) {
        unsigned long first = draw() % KEYS, second = (first + 1 + draw() % (KEYS - 1)) % KEYS;
        const char keys[2] = {'a' + first, 'a' + second};
        (draw() % 3 ? write_pair : read_pair)((long)thread, keys);
        usleep(draw() % 40000);
    }
    return NULL;
}

int main(void) {
    // A line that is still in a buffer when the process is killed would be missing from the history.
    setvbuf(stdout, NULL, _IOLBF, 0);
    rocksdb_options_t *options = rocksdb_options_create();
    rocksdb_options_set_create_if_missing(options, 1);
    rocksdb_options_set_write_buffer_size(options, 64 << 10);
    char *error = NULL;
    db = rocksdb_open(options, "db", &error);
    exit_if(error);

    // Whatever a crash has lost shows here, before a new write can cover it up.
    for (char key = 'a'; key < 'a' + KEYS; key += 2) read_pair(0, (char[]){key, key + 1});
    pthread_t thread;
    for (long i = 1; i < THREADS; i++) pthread_create(&thread, NULL, work, (void *)i);
    work(0);
}
