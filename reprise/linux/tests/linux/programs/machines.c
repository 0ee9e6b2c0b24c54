// What one process on real Linux cannot show: a machine's restarts, its clock, and its neighbours.
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static void count_lives(void) {
    struct shmid_ds record;
    int id = shmget(1, 4, IPC_CREAT | 0600), fd = shm_open("/lives", O_RDWR | O_CREAT, 0600);
    shmctl(id, IPC_STAT, &record), ftruncate(fd, 4);
    int *in_segment = shmat(id, NULL, 0), *in_file = mmap(NULL, 4, PROT_WRITE, MAP_SHARED, fd, 0);
    int *anonymous = mmap(NULL, 4, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    printf("attached %ld, lives %d %d %d\n", record.shm_nattch, ++*in_segment, ++*in_file, ++*anonymous);
    fsync(fd), sync(), fork();
}

static long micros(int is_precise) {
    struct timespec precise;
    struct timeval rough;
    return is_precise ? (clock_gettime(CLOCK_MONOTONIC, &precise), precise.tv_nsec / 1000) : (gettimeofday(&rough, NULL), rough.tv_usec);
}

// Waits for the clock to step between the first two readings of a turn.
static void measure_clock(void) {
    for (int is_precise = 0; is_precise < 2; is_precise++)
        for (int readings = 2; readings <= 4; readings++)
            for (int skipped = 0; skipped < readings; skipped++, usleep(1)) {
                long seen[4] = {0};
                for (int index = 0; index < skipped; index++) micros(is_precise);
                while (seen[0] == seen[1])
                    for (int index = 0; index < readings; index++) seen[index] = micros(is_precise) / 1000;
            }
    puts("measured");
}

// Each second, says how many datagrams have come from each machine.
static void announce(const char *ip, int joins, int loops) {
    int on = 1, fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    struct sockaddr_in any = {AF_INET, htons(7000)}, group = {AF_INET, htons(7000), {inet_addr(ip)}}, from;
    bind(fd, (void *)&any, sizeof any), setsockopt(fd, SOL_SOCKET, SO_BROADCAST, &on, 4), setsockopt(fd, IPPROTO_IP, IP_MULTICAST_LOOP, &loops, 4);
    if (joins) setsockopt(fd, IPPROTO_IP, IP_ADD_MEMBERSHIP, &(struct ip_mreq){group.sin_addr}, 8);
    for (int second = 1; second <= 2; second++) {
        char heard[] = "000";
        usleep(500000), sendto(fd, "", 1, 0, (void *)&group, sizeof group), usleep(500000);
        while (recvfrom(fd, &on, 1, 0, (void *)&from, &(socklen_t){sizeof from}) > 0) heard[(from.sin_addr.s_addr >> 24) - 1]++;
        printf("%d: %s\n", second, heard);
    }
}

// The first machine has one port on loopback and the next on its network. The second tries both.
static void knock(void) {
    struct sockaddr_in address = {AF_INET, 0, {inet_addr("10.0.0.1")}};
    int is_first = !bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&address, sizeof address);
    for (int turn = 0; turn < 4; turn++) {
        int fd = socket(AF_INET, turn / 2 ? SOCK_DGRAM : SOCK_STREAM, 0);
        address = (struct sockaddr_in){AF_INET, htons(7000 + turn % 2), {inet_addr(is_first && turn % 2 == 0 ? "127.0.0.1" : "10.0.0.1")}};
        if (is_first) bind(fd, (void *)&address, sizeof address), listen(fd, 1);
        else puts(sleep(1) || connect(fd, (void *)&address, sizeof address) || (write(fd, "", 1), sleep(1), write(fd, "", 1) < 0) ? strerror(errno) : "open");
    }
}

int main(int count, char **arguments) {
    const char *name = arguments[1];
    if (!strcmp(name, "lives")) count_lives();
    else if (!strcmp(name, "hint")) printf("%d\n", mmap((void *)(2L << 40), 1 << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == (void *)(2L << 40));
    else if (!strcmp(name, "knock")) knock();
    else if (!strcmp(name, "clock")) measure_clock();
    else if (!strcmp(name, "no_members")) announce("239.1.2.3", 0, 1);
    else if (!strcmp(name, "no_loop")) announce("239.1.2.3", 1, 0);
    else announce(name, 1, 1);
    for (;;) pause();
}
