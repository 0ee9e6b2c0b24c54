// A store that counts its changes. One thread notes each change's number and then applies it, and another
// saves both now and then. All is under a lock, but only the correct twin, `fixed`, holds that throughout.
// A later save mends the file, so the harm needs a kill while the first thread is between its two steps.
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct { long number, applied; } state;
static volatile long is_fixed, checked;
static int file;

__attribute__((noinline)) static void check_change(void) { checked++; }

static void *save(void *unused) {
    for (;; usleep(50000)) {
        pthread_mutex_lock(&mutex);
        assert(pwrite(file, &state, sizeof state, 0) == sizeof state);
        pthread_mutex_unlock(&mutex);
        fsync(file);
    }
}

int main(int count, char **arguments) {
    is_fixed = count > 1;
    file = open("state", O_RDWR | O_CREAT, 0600);
    assert(pread(file, &state, sizeof state, 0) >= 0);
    assert(state.number == state.applied);
    pthread_create(&(pthread_t){0}, NULL, save, NULL);
    for (;; usleep(20000)) {
        pthread_mutex_lock(&mutex);
        state.number++;
        if (!is_fixed) pthread_mutex_unlock(&mutex);
        check_change();
        if (!is_fixed) pthread_mutex_lock(&mutex);
        state.applied++;
        pthread_mutex_unlock(&mutex);
    }
}
