// The second machine keeps an idle connection to the first, and says how and in which second it ends.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **words) {
    struct sockaddr_in first = {AF_INET, htons(5000), {inet_addr("10.0.0.1")}};
    int fd = socket(AF_INET, SOCK_STREAM, 0), names[] = {TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT, TCP_USER_TIMEOUT}, values[4];
    if (!bind(fd, (void *)&first, sizeof first)) listen(fd, 1), pause();
    sscanf(words[1], "%d %d %d %d", values, values + 1, values + 2, values + 3);
    usleep(200000), connect(fd, (void *)&first, sizeof first);
    double start = now();
    setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, 4);
    for (int it = 0; it < 4; it++) setsockopt(fd, IPPROTO_TCP, names[it], values + it, 4);
    read(fd, values, 1);
    printf("%s %.0f\n", strerrorname_np(errno), now() - start);
}
