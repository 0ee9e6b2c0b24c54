#include <pthread.h>
#include <unistd.h>
pthread_spinlock_t lock; volatile long count;
void *add(void *unused) { pthread_spin_lock(&lock), count++, pthread_spin_unlock(&lock); }
int main() {
    pthread_spin_init(&lock, 0);
    for (pthread_t a, b;; usleep(20000)) {
        pthread_create(&a, 0, add, 0), pthread_create(&b, 0, add, 0);
        pthread_join(a, 0), pthread_join(b, 0);
    }
}
