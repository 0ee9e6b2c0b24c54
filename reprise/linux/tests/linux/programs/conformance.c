// Makes system calls and prints their results. It must print nothing that differs between two
// runs on real Linux, such as addresses, ports, process IDs or times.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <ifaddrs.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#define SHOW(call) show(#call, (long)(call))
#define TEXT(call) (memset(buffer, 0, sizeof buffer), SHOW(call), printf("  text: %s\n", buffer))
#define PAGE 4096

static char buffer[256], large[1 << 20];
static struct stat status;

static void show(const char *call, long result) {
    printf("%s = %ld %s\n", call, result, result == -1 ? strerrorname_np(errno) : "");
}

static long size_of(const char *path) { return stat(path, &status) ? -1 : status.st_size; }
static int failed(void *mapping) { return mapping == MAP_FAILED ? -1 : 0; }

static long millis(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int events_within(int fd, int wanted, int timeout) {
    struct pollfd entry = {fd, wanted};
    poll(&entry, 1, timeout);
    return entry.revents;
}

static int events(int fd) { return events_within(fd, POLLIN | POLLOUT | POLLRDHUP, 0); }
static void await(int fd, int wanted) { events_within(fd, wanted, 5000); }

static void files(void) {
    SHOW(open("missing", O_RDONLY));
    int fd = open("a", O_RDWR | O_CREAT | O_EXCL, 0640);
    SHOW(open("a", O_RDWR | O_CREAT | O_EXCL, 0640));
    SHOW(write(fd, "hello world", 11));
    SHOW(lseek(fd, -5, SEEK_END));
    TEXT(read(fd, buffer, 100));
    TEXT(read(fd, buffer, 100));
    SHOW(lseek(fd, -1, SEEK_SET));
    SHOW(pwrite(fd, "x", 1, 20));
    TEXT(pread(fd, buffer, 100, 0));
    SHOW(lseek(fd, 0, SEEK_CUR));
    struct iovec parts[] = {{"ab", 2}, {"", 0}, {"cde", 3}}, room[] = {{buffer, 12}, {buffer + 12, 9}};
    SHOW(writev(fd, parts, 3));
    TEXT(preadv(fd, room, 2, 0));
    SHOW(ftruncate(fd, 4) + size_of("a"));
    SHOW(posix_fallocate(fd, 0, 9000) + size_of("a"));
    SHOW(fchmod(fd, 0604) + fstat(fd, &status) + status.st_mode);
    SHOW(fsync(fd) + fdatasync(fd));
    SHOW(write(fd, (void *)8, 5));
    int appending = open("a", O_WRONLY | O_APPEND | O_TRUNC | O_DSYNC), reading = open("a", O_RDONLY);
    SHOW(write(appending, "one", 3) + write(appending, "two", 3));
    SHOW(read(appending, buffer, 1));
    SHOW(write(reading, "x", 1));
    SHOW(ftruncate(reading, 0));
    int copy = dup(reading);
    TEXT(read(reading, buffer, 2) + read(copy, buffer + 2, 2));
    SHOW(dup2(copy, 77) + fcntl(copy, F_DUPFD_CLOEXEC, 77) + fcntl(78, F_GETFD));
    SHOW(close(copy) + close(copy));
    SHOW(link("a", "b") + unlink("a") + size_of("b"));
    SHOW(unlink("b") + size_of("b"));
    TEXT(pread(fd, buffer, 100, 0));
    int other = open("c", O_RDWR | O_CREAT, 0600);
    off_t from = 1;
    SHOW(sendfile(other, fd, &from, 3) + from);
    SHOW(copy_file_range(fd, &from, other, NULL, 100, 0));
    TEXT(pread(other, buffer, 100, 0));
    SHOW(pwritev2(other, parts, 1, 0, RWF_APPEND));
    TEXT(pread(other, buffer, 100, 0));
    SHOW(pwritev2(other, parts, 1, 0, 1 << 30));
    SHOW(sendfile(reading, other, &(off_t){0}, 1));
    SHOW(isatty(other));
    struct statx extended;
    SHOW(statx(AT_FDCWD, "c", 0, STATX_ALL, &extended) + extended.stx_size + extended.stx_mode);
}

static void list(const char *path) {
    struct dirent **entries;
    int count = scandir(path, &entries, NULL, alphasort);
    for (int i = 0; i < count; i++) printf("  entry: %s\n", entries[i]->d_name);
}

static void directories(void) {
    SHOW(mkdir("d/e", 0700));
    SHOW(mkdir("d", 0700) + mkdir("d/e", 0700));
    SHOW(mkdir("d", 0700));
    int directory = open("d", O_RDONLY | O_DIRECTORY);
    close(openat(directory, "file", O_CREAT | O_WRONLY, 0600));
    list("d/e/..");
    SHOW(open("d/file", O_RDONLY | O_DIRECTORY));
    SHOW(open("d/file/x", O_RDONLY));
    SHOW(open("d", O_WRONLY));
    SHOW(read(directory, buffer, 1));
    SHOW(rmdir("d"));
    SHOW(unlink("d/e"));
    SHOW(rmdir("d/file"));
    SHOW(rename("d", "d/e/inside"));
    SHOW(rename("d/file", "d/e"));
    SHOW(renameat2(directory, "e", directory, "file", RENAME_NOREPLACE));
    SHOW(rename("d", "moved") + fstatat(directory, "file", &status, 0) + fsync(directory));
    SHOW(readlink("moved", buffer, 10));
    SHOW(chdir("moved/file"));
    SHOW(chdir("moved/e") + access("../file", F_OK));
    printf("%s\n", strrchr(getcwd(buffer, sizeof buffer), '/'));
    SHOW(access("", F_OK));
}

static int lock(int fd, int command, int kind, int start, int length) {
    struct flock request = {kind, SEEK_SET, start, length};
    return fcntl(fd, command, &request) ? -1 : request.l_type;
}

static void locks(void) {
    int a = open("lock", O_RDWR | O_CREAT, 0600), b = open("lock", O_RDWR);
    SHOW(flock(a, LOCK_SH) + flock(b, LOCK_SH));
    SHOW(flock(a, LOCK_EX | LOCK_NB));
    SHOW(flock(b, LOCK_UN) + flock(a, LOCK_EX | LOCK_NB));
    SHOW(flock(b, LOCK_SH | LOCK_NB));
    SHOW(lock(a, F_SETLK, F_WRLCK, 0, 10) + lock(b, F_SETLK, F_WRLCK, 0, 10));
    SHOW(lock(b, F_GETLK, F_WRLCK, 0, 0));
    SHOW(lock(b, F_OFD_SETLK, F_RDLCK, 5, 1));
    SHOW(lock(a, F_SETLK, F_UNLCK, 4, 3) + lock(b, F_OFD_SETLK, F_RDLCK, 5, 1));
    SHOW(lock(b, F_OFD_GETLK, F_RDLCK, 7, 1));
    SHOW(close(a) + lock(b, F_OFD_SETLK, F_WRLCK, 0, 0) + flock(b, LOCK_EX | LOCK_NB));
}

static char *anonymous(void *at, size_t length, int protection, int flags) {
    return mmap(at, length, protection, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

static void memory(void) {
    char *pages = anonymous(NULL, 64 * PAGE, PROT_READ | PROT_WRITE, 0);
    memset(pages, 7, 64 * PAGE);
    SHOW(madvise(pages + PAGE, 40 * PAGE, MADV_DONTNEED) + pages[0] + pages[PAGE] + pages[41 * PAGE]);
    SHOW(anonymous(pages, PAGE, PROT_READ, MAP_FIXED)[0]);
    SHOW(failed(anonymous(pages, PAGE, PROT_READ, MAP_FIXED_NOREPLACE)));
    SHOW(failed(anonymous(NULL, 0, PROT_READ, 0)));
    SHOW(munmap(pages + 1, PAGE));
    char *moved = mremap(pages + 50 * PAGE, PAGE, 900 * PAGE, MREMAP_MAYMOVE);
    SHOW(moved[0] + moved[899 * PAGE]);
    SHOW(munmap(moved, 900 * PAGE) + anonymous(NULL, 900 * PAGE, PROT_READ, 0)[0]);
    char *reserved = anonymous(NULL, 3L << 30, PROT_NONE, MAP_NORESERVE);
    SHOW(mprotect(reserved + (2L << 30), PAGE, PROT_READ | PROT_WRITE) + ++reserved[2L << 30]);
    char *heap = sbrk(8 * PAGE);
    heap[7 * PAGE] = 1;
    sbrk(-8 * PAGE);
    SHOW(((char *)sbrk(8 * PAGE))[7 * PAGE]);
    // Code that is made at run time was never rewritten, so only the backstop sees this `getuid`.
    char *code = anonymous(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, 0);
    memcpy(code, "\xb8\x66\0\0\0\x0f\x05\xc3", 8);
    SHOW(((long (*)(void))code)() == getuid());
}

static void mapped_files(void) {
    int fd = open("mapped", O_RDWR | O_CREAT, 0600);
    write(fd, "on disk", 7);
    ftruncate(fd, 100 * PAGE);
    char *shared = mmap(NULL, 200 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    char *viewer = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    char *private = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    strcpy(private, "private");
    printf("%s\n", shared);
    strcpy(shared, "in memory");
    TEXT(pread(fd, buffer, 50, 0));
    printf("%s, %s\n", viewer, private);
    SHOW(pwrite(fd, "written", 8, 0));
    printf("%s, %s\n", shared, viewer);
    for (int page = 0; page < 100; page++) shared[page * PAGE + 100] = page;
    SHOW(msync(shared, 100 * PAGE, MS_SYNC) + pread(fd, buffer, 1, 99 * PAGE + 100) + buffer[0]);
    shared[200] = 1;
    SHOW(ftruncate(fd, 101 * PAGE));
    SHOW(pread(fd, shared + 50 * PAGE, 8, 0));
    TEXT(pread(fd, buffer, 8, 50 * PAGE));
    SHOW(pwrite(fd, "grown", 6, 150 * PAGE));
    printf("%s\n", shared + 150 * PAGE);
    shared = mremap(shared, 200 * PAGE, 900 * PAGE, MREMAP_MAYMOVE);
    strcpy(shared + 150 * PAGE, "moved");
    SHOW(munmap(shared, 900 * PAGE));
    TEXT(pread(fd, buffer, 6, 150 * PAGE));
    SHOW(ftruncate(fd, 2) + ftruncate(fd, PAGE) + strlen(viewer));
    SHOW(failed(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, open("mapped", O_RDONLY), 0)));
}

static sigjmp_buf before_access;
static void abandon_access(int signal) { siglongjmp(before_access, signal); }

// The signal that a load or a store raises, if any.
static int touch(volatile char *place, int stores) {
    signal(SIGSEGV, abandon_access), signal(SIGBUS, abandon_access);
    int raised = sigsetjmp(before_access, 1);
    if (!raised) stores ? *place = 1 : *place;
    return raised;
}

static void shared_mappings(void) {
    int fd = open("shared", O_RDWR | O_CREAT, 0600);
    ftruncate(fd, PAGE + 100);
    volatile char *one = mmap(NULL, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    volatile char *two = mmap(NULL, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    SHOW((one[0] = 1, two[9] = two[0] + 1, one[5] = one[9] + 1, two[0] + two[5] + two[9]));
    SHOW(getrandom((char *)one + 16, 16, 0) + memcmp((char *)one + 16, (char *)two + 16, 16));
    SHOW(pread(fd, buffer, 16, 16) + memcmp(buffer, (char *)one + 16, 16));

    sem_t *turns = (sem_t *)(one + 64);
    sem_init(turns, 1, 0), sem_init(turns + 1, 1, 0);
    if (fork() == 0) {
        sem_wait(turns);
        one[PAGE] = two[1] + 1;
        sem_post(turns + 1);
        while (one[2] == 0) __builtin_ia32_pause();
        two[3] = 9;
        _exit(0);
    }
    usleep(10000);
    one[1] = 40;
    SHOW(sem_post(turns) + sem_wait(turns + 1) + one[PAGE]);
    one[2] = 1;
    SHOW((wait(NULL), one[3]));
    SHOW(pread(fd, buffer, 1, PAGE) + buffer[0]);

    SHOW(touch(one + 2 * PAGE - 1, 0));
    SHOW(touch(one + 2 * PAGE, 0));
    SHOW(write(fd, (char *)one + 2 * PAGE, 1));
    SHOW(ftruncate(fd, 3 * PAGE) + touch(one + 2 * PAGE, 1) + two[2 * PAGE]);
    SHOW(ftruncate(fd, PAGE) + touch(two + PAGE, 1));
    SHOW(ftruncate(fd, 3 * PAGE) + one[PAGE] + two[2 * PAGE]);
    SHOW(mprotect((char *)one, PAGE, PROT_READ) + touch(one + PAGE, 1));
    SHOW(touch(one, 1));
    SHOW(getrandom((char *)one, 1, 0));
    char *viewer = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, open("shared", O_RDONLY), 0);
    SHOW(touch(viewer, 1));
    SHOW(mprotect(viewer, PAGE, PROT_READ | PROT_WRITE));
    SHOW(msync(viewer, PAGE, MS_SYNC | MS_ASYNC));
}

static void *drain(void *fd) {
    long total = 0, count;
    char room[5000];
    while ((count = read((long)fd, room, sizeof room)) > 0) total += count;
    return (void *)total;
}

static long join(pthread_t thread) {
    void *result;
    pthread_join(thread, &result);
    return (long)result;
}

static pthread_t start(void *(*body)(void *), long argument) {
    pthread_t thread;
    pthread_create(&thread, NULL, body, (void *)argument);
    return thread;
}

static void pipes(void) {
    int ends[2], unread;
    signal(SIGPIPE, SIG_IGN);
    pipe2(ends, O_NONBLOCK);
    SHOW(read(ends[0], buffer, 1));
    SHOW(events(ends[0]) * 1000 + events(ends[1]));
    SHOW(write(ends[1], large, sizeof large));
    SHOW(write(ends[1], "x", 1));
    SHOW(events(ends[0]) * 1000 + events(ends[1]));
    SHOW(ioctl(ends[0], FIONREAD, &unread) + unread);
    SHOW(lseek(ends[0], 0, SEEK_SET));
    SHOW(close(ends[0]) + write(ends[1], "x", 1));
    pipe(ends);
    pthread_t reader = start(drain, ends[0]);
    SHOW(write(ends[1], large, sizeof large));
    SHOW(close(ends[1]) + join(reader));
    SHOW(events(ends[0]));
    eventfd_t value;
    int counter = eventfd(2, EFD_NONBLOCK), semaphore = eventfd(2, EFD_SEMAPHORE);
    SHOW(eventfd_write(counter, 3) + eventfd_read(counter, &value) + value);
    SHOW(eventfd_read(counter, &value));
    SHOW(eventfd_read(semaphore, &value) + value + events(semaphore));
}

static int watch(int epoll, int operation, int fd, int wanted) {
    return epoll_ctl(epoll, operation, fd, &(struct epoll_event){wanted, {.u64 = 1L << 40 | fd}});
}

static long harvest(int epoll, int timeout) {
    struct epoll_event ready[4];
    int count = epoll_wait(epoll, ready, 4, timeout);
    return count == 1 ? ready[0].events + (ready[0].data.u64 >> 40) * 1000 : count;
}

static void polling(void) {
    int epoll = epoll_create1(0), outer = epoll_create1(0), counter = eventfd(1, 0);
    SHOW(watch(epoll, EPOLL_CTL_MOD, counter, EPOLLIN));
    SHOW(watch(epoll, EPOLL_CTL_ADD, counter, EPOLLIN) + watch(outer, EPOLL_CTL_ADD, epoll, EPOLLIN));
    SHOW(watch(epoll, EPOLL_CTL_ADD, counter, EPOLLIN));
    SHOW(harvest(epoll, 0) + harvest(epoll, 0) + harvest(outer, 0));
    SHOW(watch(epoll, EPOLL_CTL_MOD, counter, EPOLLIN | EPOLLET) + harvest(epoll, 0));
    SHOW(harvest(epoll, 0) + harvest(outer, 0));
    SHOW(eventfd_write(counter, 1) + harvest(epoll, 0));
    SHOW(watch(epoll, EPOLL_CTL_MOD, counter, EPOLLIN | EPOLLONESHOT) + harvest(epoll, 0));
    SHOW(eventfd_write(counter, 1) + harvest(epoll, 0));
    SHOW(watch(epoll, EPOLL_CTL_MOD, counter, EPOLLOUT) + close(counter) + harvest(epoll, 0));
    long began = millis();
    SHOW(harvest(epoll, 20) == 0 && millis() - began >= 20);
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    uint64_t expirations;
    SHOW(read(timer, &expirations, 8));
    timerfd_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, NULL);
    SHOW(watch(epoll, EPOLL_CTL_ADD, timer, EPOLLIN) + harvest(epoll, -1));
    SHOW(usleep(20000) + read(timer, &expirations, 8) + (expirations >= 4));
    fd_set readable;
    FD_ZERO(&readable);
    FD_SET(timer, &readable);
    SHOW(select(timer + 1, &readable, NULL, NULL, NULL) + FD_ISSET(timer, &readable));
    SHOW(select(0, NULL, NULL, NULL, &(struct timeval){0, 1000}));
    SHOW(events(99));
}

static struct sockaddr_in bind_to_loopback(int fd) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    bind(fd, &address, sizeof address);
    getsockname(fd, &address, &(socklen_t){sizeof address});
    return address;
}

static int option(int fd, int level, int name) {
    int value;
    return getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}) ? -1 : value;
}

static void tcp(void) {
    signal(SIGPIPE, SIG_IGN);
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = bind_to_loopback(listener), peer;
    SHOW(connect(client, &address, sizeof address));
    int eager = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    SHOW(connect(eager, &address, sizeof address));
    await(eager, POLLOUT);
    SHOW(events(eager));
    SHOW(option(eager, SOL_SOCKET, SO_ERROR) + option(eager, SOL_SOCKET, SO_ERROR));
    SHOW(listen(listener, 5) + bind(socket(AF_INET, SOCK_STREAM, 0), &address, sizeof address));
    SHOW(read(client, buffer, 1) == -1);
    SHOW(connect(client, &address, sizeof address));
    SHOW(connect(client, &address, sizeof address));
    int server = accept(listener, &peer, &(socklen_t){sizeof peer});
    SHOW(bind_to_loopback(client).sin_port == peer.sin_port);
    printf("%s\n", inet_ntoa(peer.sin_addr));
    SHOW(setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4) + option(client, IPPROTO_TCP, TCP_NODELAY));
    SHOW(recv(server, buffer, 1, MSG_DONTWAIT));
    setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 10000}, sizeof(struct timeval));
    SHOW(read(server, buffer, 1));
    setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 0}, sizeof(struct timeval));
    SHOW(write(client, "hel", 3) + write(client, "lo", 2));
    TEXT(recv(server, buffer, 1, MSG_PEEK));
    TEXT(recv(server, buffer, 5, MSG_WAITALL));
    pthread_t reader = start(drain, server);
    SHOW(write(client, large, sizeof large));
    SHOW(shutdown(client, SHUT_WR) + join(reader));
    SHOW(events(server));
    SHOW(write(client, "x", 1));
    SHOW(write(server, "unread", 6));
    await(client, POLLIN);
    close(client);
    await(server, 0);
    SHOW(write(server, "x", 1) == -1);
    SHOW(write(server, "x", 1));
    SHOW(accept(server, NULL, NULL));
}

static void other_sockets(void) {
    int a = socket(AF_INET, SOCK_DGRAM, 0), b = socket(AF_INET, SOCK_DGRAM, 0), pair[2];
    struct sockaddr_in address = bind_to_loopback(b), from;
    SHOW(write(a, "x", 1));
    SHOW(sendto(a, "first", 5, 0, &address, sizeof address) + sendto(a, "second", 6, 0, &address, sizeof address));
    TEXT(recvfrom(b, buffer, 3, 0, &from, &(socklen_t){sizeof from}));
    struct msghdr message = {.msg_iov = &(struct iovec){buffer, 4}, .msg_iovlen = 1};
    TEXT(recvmsg(b, &message, 0) + message.msg_flags);
    SHOW(sendto(b, "back", 4, 0, &from, sizeof from));
    TEXT(read(a, buffer, 100));
    SHOW(close(b) + connect(a, &address, sizeof address) + write(a, "x", 1));
    SHOW(read(a, buffer, 1));
    struct ifaddrs *interface;
    SHOW(getifaddrs(&interface));
    while (!interface->ifa_addr || interface->ifa_addr->sa_family != AF_INET) interface = interface->ifa_next;
    printf("%s %s\n", interface->ifa_name, inet_ntoa(((struct sockaddr_in *)interface->ifa_addr)->sin_addr));
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair);
    TEXT(write(pair[0], "one", 3) + write(pair[0], "two", 3) + read(pair[1], buffer, 100));
    struct sockaddr_un path = {AF_UNIX, "socket"};
    int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
    SHOW(connect(client, &path, sizeof path));
    SHOW(bind(listener, &path, sizeof path) + listen(listener, 1) + connect(client, &path, sizeof path));
    int server = accept(listener, NULL, NULL);
    TEXT(write(client, "local", 5) + read(server, buffer, 100));
    SHOW(shutdown(client, SHUT_WR) + events(server));
    SHOW(close(client) + events(server));
    SHOW(send(server, "x", 1, MSG_NOSIGNAL));
    SHOW(close(listener) + bind(socket(AF_UNIX, SOCK_STREAM, 0), &path, sizeof path));
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static pthread_spinlock_t spin_lock;
static volatile int flag;
static long locked_total, spun_total, atomic_total;
static __thread long own;

static void *count(void *amount) {
    double half = 0;
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 3000; i++, own += (long)amount, half += 0.5) {
        pthread_mutex_lock(&mutex), locked_total++, pthread_mutex_unlock(&mutex);
        pthread_spin_lock(&spin_lock), spun_total++, pthread_spin_unlock(&spin_lock);
        __atomic_fetch_add(&atomic_total, 1, __ATOMIC_SEQ_CST);
    }
    return (void *)(own + (long)half);
}

static void *raise_flag(void *unused) {
    usleep(3000);
    pthread_mutex_lock(&mutex);
    flag++;
    pthread_cond_broadcast(&condition);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static void threads(void) {
    pthread_barrier_init(&barrier, NULL, 3);
    pthread_spin_init(&spin_lock, 0);
    pthread_t counters[] = {start(count, 1), start(count, 2), start(count, 3)};
    for (int i = 0; i < 3; i++) SHOW(join(counters[i]));
    SHOW(locked_total + spun_total + atomic_total);
    start(raise_flag, 0);
    pthread_mutex_lock(&mutex);
    while (flag < 1) pthread_cond_wait(&condition, &mutex);
    struct timespec soon;
    clock_gettime(CLOCK_REALTIME, &soon);
    SHOW(pthread_cond_timedwait(&condition, &mutex, &soon));
    SHOW(pthread_mutex_trylock(&mutex) + pthread_mutex_unlock(&mutex));
    // Three ways to wait without telling the kernel.
    for (start(raise_flag, 0); flag < 2;) {}
    for (start(raise_flag, 0); flag < 3;) sched_yield();
    for (long began = millis(); millis() < began + 30;) {}
    SHOW(flag);
    TEXT(pthread_setname_np(pthread_self(), "named") + pthread_getname_np(pthread_self(), buffer, 16));
    SHOW(gettid() == getpid());
    SHOW(nanosleep(&(struct timespec){0, 1000000000}, NULL));
}

static volatile int handled;
static int wakeup[2];
static sigjmp_buf escape;

static void note(int signal) { handled++; }
static void wake(int signal) { write(wakeup[1], "!", 1); }
static void jump(int signal, siginfo_t *info, void *context) {
    char here;
    siglongjmp(escape, (long)info->si_addr + (&here >= large && &here < large + sizeof large));
}

static void handle(int signal, void *handler, int flags) {
    sigaction(signal, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL);
}

static void alarm_every(int micros) { setitimer(ITIMER_REAL, &(struct itimerval){{0, micros}, {0, micros}}, NULL); }

static void signals(void) {
    sigset_t set, pending, none;
    sigemptyset(&none), sigemptyset(&set), sigaddset(&set, SIGUSR1);
    handle(SIGUSR1, note, 0);
    SHOW(raise(SIGUSR1) + kill(getpid(), SIGUSR1));
    SHOW(handled);
    SHOW(sigprocmask(SIG_BLOCK, &set, NULL) + raise(SIGUSR1) + raise(SIGUSR1) + sigpending(&pending));
    SHOW(handled * 10 + sigismember(&pending, SIGUSR1));
    SHOW(sigsuspend(&none));
    SHOW(handled);
    SHOW(kill(getpid(), SIGUSR1) + sigwaitinfo(&set, NULL));
    SHOW(sigtimedwait(&set, NULL, &(struct timespec){0, 1000}));
    struct signalfd_siginfo record;
    int fd = signalfd(-1, &set, 0);
    SHOW(kill(getpid(), SIGUSR1) + events(fd) + read(fd, &record, sizeof record) + record.ssi_signo);
    pipe(wakeup);
    handle(SIGALRM, note, 0), alarm_every(5000);
    SHOW(read(wakeup[0], buffer, 1));
    struct timespec left;
    SHOW(nanosleep(&(struct timespec){5, 0}, &left));
    SHOW(left.tv_sec > 0);
    handle(SIGALRM, wake, SA_RESTART);
    TEXT(read(wakeup[0], buffer, 1));
    SHOW(poll(NULL, 0, -1));
    alarm_every(0);
    sigaltstack(&(stack_t){large, 0, sizeof large}, NULL);
    handle(SIGSEGV, jump, SA_SIGINFO | SA_ONSTACK);
    int caught = sigsetjmp(escape, 1);
    if (!caught) *(volatile int *)64 = 0;
    SHOW(caught);
    SHOW(sigaction(SIGKILL, &(struct sigaction){0}, NULL));
}

static long outcome(pid_t child) {
    int code;
    return waitpid(child, &code, 0) == child ? code : -1;
}

static void processes(void) {
    int up[2], down[2], on_stack = 1, *on_heap = calloc(1, sizeof(int));
    pid_t parent = getpid(), children[2];
    pipe(up), pipe(down);
    SHOW(wait(NULL));
    join(start(raise_flag, 0));
    for (int i = 0; i < 2; i++) {
        if ((children[i] = fork()) == 0) {
            on_stack = *on_heap = handled = 9;
            memset(malloc(1 << 23), 1, 1 << 23);
            write(up[1], "c", 1);
            read(down[0], buffer, 1);
            _exit(on_stack + *on_heap + handled + i + (getppid() == parent));
        }
        TEXT(read(up[0], buffer, 1));
    }
    SHOW(on_stack + *on_heap + handled);
    SHOW(waitpid(children[0], NULL, WNOHANG));
    SHOW(kill(children[0], SIGTERM) + outcome(children[0]));
    SHOW(write(down[1], "p", 1) + outcome(children[1]));
    SHOW(kill(children[1], 0));
    if ((children[0] = fork()) == 0) *(volatile int *)8 = 0;
    SHOW(outcome(children[0]) & 0x7f);
    char *arguments[] = {"program", "child", NULL}, *environment[] = {"GREETING=spawned", NULL};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, up[1], 1);
    SHOW(posix_spawn(children, "/proc/self/exe", &actions, NULL, arguments, environment));
    SHOW(outcome(children[0]));
    TEXT(read(up[0], buffer, 100));
}

// Hand-written assembly keeps constants between its functions. These read as an `xchg` with memory.
extern const unsigned char table[16];
__asm__(".pushsection .text; table: .byte 1, 2, 3, 0, 0x87, 7, 8, 9, 10, 11, 12, 13, 0, 0, 0, 0; .popsection");
// These read as `syscall`, `cpuid` and `rdtsc`. The functions around them keep them apart from the rest.
extern const unsigned char calls[6];
__asm__(".pushsection .text; .cfi_startproc; ret; .cfi_endproc; calls: .byte 0x0f, 0x05, 0x0f, 0xa2, 0x0f, 0x31\n"
        ".cfi_startproc; ret; .cfi_endproc; .popsection");

static void protection(void) {
    for (volatile int at = 0; at < 16; at++) printf("%x%c", table[at], at < 15 ? ' ' : '\n');
    char *pages = anonymous(NULL, 4 * PAGE, PROT_READ | PROT_WRITE, 0);
    memset(pages, 7, 4 * PAGE);
    SHOW(mprotect(pages, PAGE, PROT_READ) + touch(pages, 0));
    SHOW(touch(pages, 1));
    SHOW(getrandom(pages, 1, 0));
    SHOW(mprotect(pages + PAGE, PAGE, PROT_NONE) + touch(pages + PAGE, 0));
    SHOW(munmap(pages + 2 * PAGE, PAGE) + touch(pages + 2 * PAGE, 1));
    SHOW(failed(mremap(pages + 2 * PAGE, PAGE, 9 * PAGE, MREMAP_MAYMOVE)));
    SHOW(madvise(pages + 3 * PAGE, PAGE, MADV_WIPEONFORK));
    SHOW(madvise(pages, PAGE, -1));
    pid_t child = fork();
    if (child == 0) _exit(touch(pages, 1) + touch(pages + 2 * PAGE, 0) + pages[3 * PAGE]);
    SHOW(outcome(child) + pages[3 * PAGE]);
    SHOW(mprotect(pages, 2 * PAGE, PROT_READ | PROT_WRITE) + touch(pages, 1) + pages[PAGE]);
    SHOW(anonymous(pages + 2 * PAGE, PAGE, PROT_READ, MAP_FIXED)[0]);
    SHOW(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, 8));
    SHOW(touch(pages + 2 * PAGE, 1));
    SHOW(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, pages + 2 * PAGE));
    SHOW(madvise(pages + 2 * PAGE, PAGE, MADV_DONTNEED) + touch(pages + 2 * PAGE, 1));
    SHOW(munmap(pages, PAGE) + mprotect(pages, PAGE, PROT_READ));
    SHOW(touch(anonymous(NULL, PAGE, PROT_NONE, 0), 0));
    for (volatile int at = 0; at < 6; at++) printf("%x%c", calls[at], at < 5 ? ' ' : '\n');
}

static void private_mappings(void) {
    int fd = open("file", O_RDWR | O_CREAT, 0600);
    write(fd, "a", 1);
    char *view = mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE, fd, 0);
    char *copy = mmap(NULL, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    SHOW(touch(view, 1));
    SHOW(touch(view + PAGE, 0) + touch(copy + PAGE, 1));
    SHOW(touch(copy, 1) + view[0]);
    SHOW(pwrite(fd, "b", 1, 0) + view[0] + copy[0]);
    SHOW(pwrite(fd, "c", 1, PAGE) + view[PAGE] + copy[PAGE]);
    SHOW(pread(fd, copy + PAGE, 1, 0) + view[PAGE] + copy[PAGE]);
    pwrite(fd, "d", 1, 2 * PAGE);
    view = mremap(view, 2 * PAGE, 3 * PAGE, MREMAP_MAYMOVE);
    SHOW(view[2 * PAGE]);
    SHOW(mprotect(view, PAGE, PROT_READ | PROT_WRITE) + touch(view, 1) + touch(view + PAGE, 1));
    SHOW(msync(view, PAGE, MS_SYNC) + view[0]);
    TEXT(pread(fd, buffer, 1, 0));
    SHOW(ftruncate(fd, 1) + touch(view + PAGE, 0));
    char *shared = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    SHOW(mprotect(shared, PAGE, PROT_NONE) + touch(shared, 0));
    SHOW(pwrite(fd, "e", 1, 0) + mprotect(shared, PAGE, PROT_READ) + shared[0]);
}

static void file_details(void) {
    int fd = open("a", O_RDWR | O_CREAT, 0600);
    SHOW(open("a/", O_RDONLY));
    SHOW(open("missing/../a", O_RDONLY));
    SHOW(open("a/../a", O_RDONLY));
    SHOW(utimes("a", (struct timeval[]){{5}, {1000}}) + fstat(fd, &status) + status.st_mtime);
    SHOW(futimens(fd, (struct timespec[]){{5}, {0, UTIME_OMIT}}) + fstat(fd, &status) + status.st_mtime);
    SHOW(link("a", "b") + fstat(fd, &status) + status.st_nlink);
    SHOW(unlink("a") + unlink("b") + fstat(fd, &status) + status.st_nlink);
    SHOW(close(creat("key\xfe", 0600)) + access("key\xff", F_OK));
    struct dirent **entries;
    SHOW(scandir(".", &entries, NULL, alphasort) + strcmp(entries[2]->d_name, "key\xfe"));
    SHOW(fcntl(fd, F_DUPFD, 2000000000));
    SHOW(write(fd, "abcd", 4) + fallocate(fd, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 2, 1L << 32));
    TEXT(pread(fd, buffer, 9, 0));
    bind(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&(struct sockaddr_un){AF_UNIX, "s"}, sizeof(struct sockaddr_un));
    SHOW(stat("s", &status) + S_ISSOCK(status.st_mode));
    SHOW(read(open("key\xfe", O_PATH), buffer, 1));
    SHOW(fallocate(fd, FALLOC_FL_PUNCH_HOLE, 0, 1));
    int appending = open("log", O_WRONLY | O_CREAT | O_APPEND, 0600);
    SHOW(copy_file_range(fd, &(off_t){0}, appending, NULL, 1, 0));
    SHOW(sendfile(appending, fd, &(off_t){0}, 1));

    // Each waits for the other's lock. Whichever asks last is refused, and closes the file.
    lock(fd, F_SETLK, F_WRLCK, 0, 1);
    int ready[2];
    pipe(ready);
    pid_t child = fork();
    if (child == 0) lock(fd, F_SETLK, F_WRLCK, 1, 1), write(ready[1], "x", 1);
    else read(ready[0], buffer, 1);
    int is_refused = lock(fd, F_SETLKW, F_WRLCK, child != 0, 1) < 0 && errno == EDEADLK;
    close(fd);
    if (child == 0) _exit(is_refused);
    SHOW(is_refused + (outcome(child) >> 8));
}

static int listen_at(const char *ip, struct sockaddr_in *address) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    *address = (struct sockaddr_in){AF_INET, address->sin_port, {inet_addr(ip)}};
    bind(listener, (void *)address, sizeof *address);
    getsockname(listener, (void *)address, &(socklen_t){sizeof *address});
    listen(listener, 9);
    return listener;
}

static int connect_to(struct sockaddr_in *address) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    return connect(fd, (void *)address, sizeof *address) ?: fd;
}

static volatile int broken_pipes;
static void count_broken_pipe(int signal) { broken_pipes++; }

static sem_t is_reading;
static char reader_call[64];
static void *read_once(void *fd) {
    sprintf(reader_call, "/proc/self/task/%d/syscall", gettid());
    sem_post(&is_reading);
    return (void *)read((long)fd, large, 9);
}

static pthread_t start_reader(long fd) {
    pthread_t thread;
    pthread_create(&thread, NULL, read_once, (void *)fd);
    sem_wait(&is_reading);
    // Linux says when it has begun to wait. In the simulator a moment is enough.
    for (int state, is_waiting = 0; !is_waiting; close(state)) {
        usleep(1000);
        state = open(reader_call, O_RDONLY);
        is_waiting = read(state, buffer, 2) != 2 || !strncmp(buffer, "0 ", 2);
    }
    return thread;
}

static long result_of(pthread_t thread) {
    void *result;
    pthread_join(thread, &result);
    return (long)result;
}

static void closing(void) {
    signal(SIGPIPE, count_broken_pipe);
    struct sockaddr_in address = {0};
    int first = listen_at("127.0.0.1", &address), listener = listen_at("127.0.0.2", &address);
    int fd = connect_to(&address);
    SHOW(events_within(listener, POLLIN, 5000) + 10 * events(first));
    close(accept(listener, NULL, NULL));
    SHOW(read(fd, buffer, 1) + write(fd, "x", 1));
    await(fd, 0);
    SHOW(write(fd, "x", 1));
    int file = open("file", O_RDWR | O_CREAT, 0600);
    write(file, "other", 5);
    SHOW(sendfile(fd, file, &(off_t){0}, 1));
    SHOW(broken_pipes);

    struct sockaddr_in own = {AF_INET}, seen;
    fd = socket(AF_INET, SOCK_STREAM, 0);
    bind(fd, (void *)&own, sizeof own), getsockname(fd, (void *)&own, &(socklen_t){sizeof own});
    connect(fd, (void *)&address, sizeof address);
    int accepted = accept(listener, (void *)&seen, &(socklen_t){sizeof seen}), unsent = 0;
    SHOW(seen.sin_port == own.sin_port);
    setsockopt(accepted, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    close(accepted);
    SHOW(read(fd, buffer, 1));
    fd = connect_to(&address);
    while (send(fd, large, sizeof large, MSG_DONTWAIT) > 0 && !ioctl(fd, TIOCOUTQ, &unsent) && !unsent) {}
    SHOW(unsent > 0);
    address.sin_addr.s_addr = inet_addr("127.0.0.3");
    SHOW(connect_to(&address));

    // A call that waits keeps its file, although the number now means another.
    int ends[2];
    pipe(ends);
    pthread_t reader = start_reader(ends[0]);
    SHOW(dup2(open("file", O_RDONLY), ends[0]) == ends[0]);
    SHOW(write(ends[1], "ab", 2) + result_of(reader));
    SHOW(write(ends[1], "ab", 2));

    fd = socket(AF_INET, SOCK_DGRAM, 0);
    reader = start_reader(fd);
    SHOW(shutdown(fd, SHUT_RDWR));
    SHOW(result_of(reader));

    pipe2(ends, O_NONBLOCK);
    SHOW(fcntl(ends[1], F_SETPIPE_SZ, 200000) + write(ends[1], large, sizeof large));
    int inner = epoll_create1(0), outer = epoll_create1(0);
    struct epoll_event event = {EPOLLRDNORM};
    SHOW(epoll_ctl(inner, EPOLL_CTL_ADD, ends[0], &event) + epoll_wait(inner, &event, 1, 0) + event.events);
    SHOW(epoll_ctl(outer, EPOLL_CTL_ADD, inner, &event));
    SHOW(epoll_ctl(inner, EPOLL_CTL_ADD, outer, &event));
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends);
    struct msghdr message = {.msg_iov = &(struct iovec){buffer, 2}, .msg_iovlen = 1};
    SHOW(write(ends[0], "abcdef", 6) + recvmsg(ends[1], &message, 0) + message.msg_flags);
    SHOW(sendmsg(ends[0], &(struct msghdr){.msg_control = (void *)-4096L, .msg_controllen = 16}, 0));
}

static int bind_again(struct sockaddr_in *address, int reuses) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &reuses, sizeof reuses);
    return bind(fd, (void *)address, sizeof *address) ?: close(fd);
}

// A connection holds its server's port, and goes on doing so if the server was first to close it.
static void ports(void) {
    for (int reuses = 0; reuses < 2; reuses++) {
        struct sockaddr_in address = {0};
        int listener = listen_at("127.0.0.1", &address);
        setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &reuses, sizeof reuses);
        int client = connect_to(&address), server = accept(listener, NULL, NULL);
        SHOW(close(listener));
        SHOW(bind_again(&address, 0));
        SHOW(close(server) + read(client, buffer, 1) + close(client));
        SHOW(bind_again(&address, 0));
        SHOW(bind_again(&address, 1));
    }
}

static void *round_upwards(void *unused) { return (void *)(long)fesetround(FE_UPWARD); }
static void round_downwards(int signal) { handled = fegetround(), fesetround(FE_DOWNWARD); }
static void *lock_and_end(void *mutex) { return (void *)(long)pthread_mutex_lock(mutex); }

static volatile int is_released;
static void *release(void *unused) { return (void *)(long)(is_released = 1); }
__attribute__((noipa)) static int was_released(void) { return is_released; }

static long nanos(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static long run_thread(void *(*function)(void *), void *argument) {
    pthread_t thread;
    pthread_create(&thread, NULL, function, argument);
    return result_of(thread);
}

static void thread_state(void) {
    SHOW(run_thread(round_upwards, NULL) + fegetround());
    printf("%.1f\n", 0.21);
    signal(SIGUSR1, round_downwards);
    SHOW(fesetround(FE_TOWARDZERO) + raise(SIGUSR1) + handled);
    SHOW(fegetround());
    SHOW(fesetround(FE_TONEAREST) + feclearexcept(FE_ALL_EXCEPT) + feenableexcept(FE_ALL_EXCEPT));
    SHOW(usleep(1000) + fsync(creat("file", 0600)) + fedisableexcept(FE_ALL_EXCEPT));

    static volatile long turns;
    pthread_create(&(pthread_t){0}, NULL, release, NULL);
    while (!is_released) turns++;
    is_released = 0;
    pthread_create(&(pthread_t){0}, NULL, release, NULL);
    while (!was_released()) {}

    pthread_mutex_t mutex;
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&mutex, &robust);
    SHOW(run_thread(lock_and_end, &mutex) + pthread_mutex_lock(&mutex));

    long early = 0, used = nanos(CLOCK_PROCESS_CPUTIME_ID);
    for (int turn = 0; turn < 20; turn++) {
        long before = (nanos(CLOCK_MONOTONIC), nanos(CLOCK_MONOTONIC));
        poll(NULL, 0, 10);
        early += nanos(CLOCK_MONOTONIC) - before < 10000000;
    }
    SHOW(early);
    SHOW(nanos(CLOCK_PROCESS_CPUTIME_ID) - used < 150000000);
    signal(SIGALRM, count_broken_pipe);
    ualarm(20000, 20000);
    SHOW(nanosleep(&(struct timespec){~0UL >> 1}, NULL));
    ualarm(0, 0);
}

static void families(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGCHLD), sigaddset(&set, SIGUSR1);
    sigprocmask(SIG_BLOCK, &set, NULL);
    pid_t child = fork();
    if (child == 0) _exit(7);
    siginfo_t info;
    SHOW(sigwaitinfo(&set, &info) + (info.si_pid == child));
    SHOW(info.si_status + 10 * info.si_code + outcome(child));
    if ((child = fork()) == 0) for (;;) pause();
    SHOW(setpgid(child, child) + (getpgid(child) == child) + (getpgrp() == child));
    SHOW(waitpid(0, NULL, WNOHANG));
    SHOW(kill(-child, SIGTERM) + (waitpid(-child, NULL, 0) == child));
    SHOW(kill(-child, 0));

    SHOW(posix_spawn(&child, "/usr/bin/no-such-program", NULL, NULL, (char *[]){"none", NULL}, NULL));

    // The grandchild ends with its parent, and is never this process's own.
    int up[2], down[2];
    pipe(up), pipe(down);
    if ((child = fork()) == 0) {
        if (fork() == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), write(down[1], "x", 1), pause();
        _exit(read(down[0], buffer, 1));
    }
    SHOW(close(up[1]) + outcome(child) + read(up[0], buffer, 1));
    SHOW(wait(NULL));
    signal(SIGCHLD, SIG_IGN);
    if (fork() == 0) _exit(0);
    SHOW(wait(NULL));
    sigdelset(&set, SIGCHLD);
    int signals = signalfd(-1, &set, 0);
    SHOW(raise(SIGUSR1) + events(signals));
}

// These read as a whole function that makes a system call.
extern const volatile unsigned char whole[8];
__asm__(".pushsection .text; .cfi_startproc; ret; .cfi_endproc; whole: .byte 0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3\n"
        ".cfi_startproc; ret; .cfi_endproc; .popsection");

// Only a pointer names these.
extern const unsigned char pointed_to[8];
static const unsigned char *volatile pointer = pointed_to;
__asm__(".pushsection .text; pointed_to: .byte 1, 2, 3, 0, 0x87, 7, 8, 9; .cfi_startproc; ret; .cfi_endproc; .popsection");

// Its table reads as `syscall`, a locked addition, and a loop round a load.
const unsigned char *own_table(void);
__asm__(".pushsection .text; .type own_table, @function; own_table: .cfi_startproc; lea 1f(%rip), %rax; ret\n"
        "1: .byte 1, 2, 3, 0, 0x0f, 5, 0xf0, 1, 7, 0x48, 0x39, 7, 0x75, 0xfb, 0x90, 0x90\n"
        ".cfi_endproc; .size own_table, . - own_table; .popsection");

// Only the middle of its table is named.
const unsigned char *table_after(void);
__asm__(".pushsection .text; table_after: .cfi_startproc; lea 1f + 8(%rip), %rax; ret; .cfi_endproc\n"
        "1: .byte 0x0f, 5; .fill 8, 1, 0x90; .cfi_startproc; ret; .cfi_endproc; .popsection");

static void static_data(void) {
    for (int at = 0; at < 16; at++) printf("%x%c", own_table()[at], at < 15 ? ' ' : '\n');
    SHOW(table_after()[-8] << 8 | table_after()[-7]);
    char *end = sbrk(0), *holed = anonymous(NULL, 3 * PAGE, PROT_READ | PROT_WRITE, 0);
    SHOW(touch(end + 9 * PAGE, 1)), SHOW(brk(end + 16 * PAGE) + touch(end + 9 * PAGE, 1));
    SHOW(brk(end) + touch(end + 9 * PAGE, 0)), SHOW(munmap(holed + PAGE, PAGE));
    SHOW(mprotect(holed, 3 * PAGE, PROT_READ)), SHOW(touch(holed, 1)), SHOW(touch(holed + 2 * PAGE, 1));
    for (int at = 0; at < 8; at++) printf("%x%c", pointer[at], at < 7 ? ' ' : '\n');
    static char data[3 * PAGE] __attribute__((aligned(PAGE))) = "abc";
    static const char *const relocated[] = {data};
    for (volatile int at = 0; at < 8; at++) printf("%x%c", whole[at], at < 7 ? ' ' : '\n');
    SHOW(((long (*)(void))whole)() == getpid());
    SHOW(touch((char *)relocated, 1));
    char *heap = aligned_alloc(PAGE, 3 * PAGE), *places[] = {data, heap};
    for (int index = 0; index < 2; index++) {
        char *pages = memset(places[index], 7, 3 * PAGE);
        SHOW(mprotect(pages, PAGE, PROT_READ) + touch(pages, 0)), SHOW(touch(pages, 1)), SHOW(getrandom(pages, 1, 0));
        SHOW(mprotect(pages + PAGE, PAGE, PROT_NONE) + touch(pages + PAGE, 0)), SHOW(touch(pages + 2 * PAGE, 1));
        pid_t child = fork();
        if (child == 0) _exit(touch(pages, 1) + touch(pages + PAGE, 0) + touch(pages + 2 * PAGE, 1) + pages[0]);
        SHOW(outcome(child) + touch(pages, 1));
        SHOW(mprotect(pages + PAGE, PAGE, PROT_READ | PROT_WRITE) + touch(pages + PAGE, 1));
    }
    char *page = anonymous(NULL, PAGE, PROT_READ, 0), *secret = anonymous(NULL, PAGE, PROT_READ | PROT_WRITE, 0);
    SHOW(touch((char *)mremap(page, PAGE, 9 * PAGE, MREMAP_MAYMOVE) + 5 * PAGE, 1));
    SHOW(madvise(secret, PAGE, MADV_DONTFORK));
    pid_t child = fork();
    if (child == 0) _exit(touch(secret, 0));
    SHOW(outcome(child) + touch(secret, 0));
}

static sigjmp_buf after_call;
static void leave_call(int signal) { siglongjmp(after_call, 1); }

// Gives what the code returns, or -2 if it cannot run.
static long run_code(void *code) {
    signal(SIGSEGV, leave_call);
    return sigsetjmp(after_call, 1) ? -2 : ((int (*)(void))code)();
}

#define PUT(at, code) memcpy(at, code, sizeof code - 1)

static void generated_code(void) {
    char *code = anonymous(NULL, 2 * PAGE, PROT_READ | PROT_WRITE, 0);
    SHOW(run_code(PUT(code, "\xb8\1\0\0\0\xc3")));
    SHOW(mprotect(code, 2 * PAGE, PROT_READ | PROT_EXEC) + run_code(code)), SHOW(touch(code, 1));
    SHOW(mprotect(code, 2 * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC) + run_code(code));
    SHOW(run_code(PUT(code, "\xb8\2\0\0\0\xc3")));
    SHOW(run_code(PUT(code + PAGE - 2, "\xb8\3\0\0\0\xc3")));
    // It changes the constant of its next instruction.
    SHOW(run_code(PUT(code, "\xfe\x05\1\0\0\0\xb8\3\0\0\0\xc3"))), SHOW(run_code(code));
    int ends[2];
    SHOW(pipe(ends) + write(ends[1], "\xb8\6\0\0\0\xc3", 6) + read(ends[0], code, 6)), SHOW(run_code(code));
    // A loop of 3,000 turns with the direction flag set, a call of `getpid`, and an `rdrand` that is never reached.
    SHOW(run_code(PUT(code, "\xfd\xb9\xb8\x0b\0\0\xe2\xfe\x9c\x58\xfc\x25\0\4\0\0\xc3\x0f\xc7\xf0")));
    // It turns alignment checks on and off again, as a JVM does to tell what processor it has.
    SHOW(run_code(PUT(code + 32, "\x9c\x9c\x81\x0c\x24\0\0\4\0\x9d\x9c\x58\x9d\x25\0\0\4\0\xc3")));
    SHOW(run_code(PUT(code + 64, "\xb8\x27\0\0\0\x0f\x05\xc3")) == getpid());
    // `cpuid` runs among other code, and its bytes are as they were once the page is written again.
    memset(code, 0x90, 256), PUT(code + 100, "\x53\x31\xc0\x0f\xa2\x5b"), PUT(code + 200, "\xb8\7\0\0\0\xc3");
    SHOW(run_code(code) + run_code(code + 200)), SHOW(touch(code + 300, 1) + code[103]), SHOW(run_code(code));
    pid_t child = fork();
    if (child == 0) _exit(run_code(code + PAGE - 2) + run_code(PUT(code + PAGE + 9, "\xb8\4\0\0\0\xc3")));
    SHOW(outcome(child));
}

// Jumps and calls of each kind, operands that are relative to the code, and two faults. Its
// constants hold the opcodes of `rdrand` and `cpuid`.
extern const char varied[], varied_faults[], varied_end[];
__asm__(".pushsection .rodata; varied: push %rbx; mov $0xf0c70f, %eax; mov $50, %ecx; lea 3f(%rip), %rbx\n"
        "1: stc; call 3f; adc $0, %eax; call *%rbx; push %rbx; call *(%rsp); call 6f; add 4f(%rip), %eax\n"
        "mov %ecx, %esi; add %esi, 4f(%rip); add %esi, %eax; dec %ecx; jg 1b\n"
        "mov %rbx, 5f(%rip); call *5f(%rip); fld1; fistpl 4f(%rip); add 4f(%rip), %eax\n"
        "lea 2f(%rip), %rdx; jmp *%rdx; ud2; 2: pop %rbx; ret\n"
        "3: lea (%rax, %rcx, 2), %eax; ret; 4: .long 0xa20f; 5: .quad 0; 6: ret $8\n"
        "varied_faults: mov $7, %esi; mov $8, %ecx; mov varied + 4096(%rip), %eax; call *(%rcx); ret\n"
        "varied_end: .popsection");

static char *faulting_code;

// Skips the instruction, which is the longer one unless `rcx` holds its operand's address.
static void show_fault(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    SHOW(registers[REG_RIP] - (long)faulting_code), SHOW(registers[REG_RSI]), SHOW(registers[REG_RCX]);
    SHOW(registers[REG_RSP] % 16);
    registers[REG_RIP] += (long)info->si_addr == registers[REG_RCX] ? 2 : 6;
}

// It has no unwinding table, like the built-in functions that V8 copies to run them.
extern const char movable[], movable_end[];
__asm__(".pushsection .text; .type movable, @function; movable: mov $9, %ecx; xor %eax, %eax; push %rcx\n"
        "1: add (%rsp), %eax; sub $1, %ecx; jne 1b; pop %rcx; ret; movable_end: .size movable, . - movable; .popsection");

static void doubtful_code(void) {
    char *code = anonymous(NULL, 2 * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, 0);
    memcpy(code, varied, varied_end - varied), mprotect(code + PAGE, PAGE, PROT_NONE);
    SHOW(run_code(code)), SHOW(run_code(code));
    // It reads as it was written, and a change to it takes effect.
    SHOW(*(int *)(code + 2)), code[7] = 9, SHOW(run_code(code));
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = show_fault, .sa_flags = SA_SIGINFO}, NULL);
    ((void (*)(void))(faulting_code = code + (varied_faults - varied)))();
    SHOW(run_code(memcpy(code, movable, movable_end - movable)));
    // This instruction lies across two pages, and so does the opcode of `cpuid` in its constant.
    mprotect(code + PAGE, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC);
    SHOW(run_code(PUT(code + PAGE - 2, "\xb8\x0f\xa2\0\0\xc3")));
    // Neither constants nor the stack can run.
    static const char constants[2 * PAGE] = {[PAGE] = 0xc3};
    SHOW(run_code((char *)constants + PAGE)), SHOW(run_code((char[]){0xc3}));
}

// Erlang writes its code through one mapping, and runs it from another.
static void twice_mapped_code(void) {
    int fd = memfd_create("code", 0);
    ftruncate(fd, 64 * PAGE);
    char *data = mmap(NULL, 64 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    char *code = mmap(NULL, 64 * PAGE, PROT_READ | PROT_EXEC, MAP_SHARED, fd, 0);
    for (int page = 0; page < 64; page++) PUT(data + page * PAGE + 16, "\xb8\1\0\0\0\xc3");
    SHOW(run_code(code + 16)), SHOW(run_code(code + 63 * PAGE + 16)), SHOW(touch(code, 1));
    // The second page is given the opcode of `cpuid`, so it runs from copies.
    PUT(data + PAGE + 32, "\x0f\xa2"), PUT(data + PAGE - 2, "\xb8\1\0\0\0\xc3");
    for (int turn = 2; turn < 5; turn++) {
        SHOW((data[17] = turn, run_code(code + PAGE + 16))), SHOW(run_code(code + 16));
        SHOW((data[PAGE + 17] = turn, run_code(code + PAGE + 16)));
        SHOW((data[PAGE] = turn, run_code(code + PAGE - 2)));
    }
}

// A JVM puts guard pages on the stack of the thread that starts it, and later takes them away.
static void main_stack(void) {
    char *pages = (char *)((long)__builtin_frame_address(0) / PAGE * PAGE) - 16 * PAGE;
    SHOW(touch(pages, 1)), pages[PAGE] = 5;
    SHOW(anonymous(pages, 2 * PAGE, PROT_NONE, MAP_FIXED) == pages), SHOW(touch(pages, 0));
    SHOW(mprotect(pages + PAGE, PAGE, PROT_READ)), SHOW(pages[PAGE]), SHOW(touch(pages + PAGE, 1));
    SHOW(anonymous(pages, PAGE, PROT_READ | PROT_WRITE, MAP_FIXED) == pages), SHOW(touch(pages, 1));
    SHOW(munmap(pages, 2 * PAGE)), SHOW(touch(pages + PAGE, 1));
}

// The first page that is not mapped, from some way past a mapping on.
static char *unmapped_after(char *page, long distance) {
    do page += distance;
    while (mincore(page, PAGE, &(unsigned char){0}) == 0);
    return page;
}

static void exit_with_code(int signal, siginfo_t *info, void *context) { _exit(info->si_code); }

static int code_of_fault(volatile char *place) {
    pid_t child = fork();
    if (child == 0) {
        sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = exit_with_code, .sa_flags = SA_SIGINFO}, NULL);
        _exit(*place);
    }
    return outcome(child);
}

static void wild_pointers(void) {
    char *page = anonymous(NULL, PAGE, PROT_READ | PROT_WRITE, 0), *wild;
    // A child maps much, and a later run may find that memory in the simulator.
    if (fork() == 0) _exit(touch(anonymous(NULL, 3L << 30, PROT_READ | PROT_WRITE, MAP_NORESERVE), 1));
    SHOW(wait(NULL) > 0);
    for (long distance = PAGE; distance <= 1L << 30; distance *= 64) {
        wild = unmapped_after(page, distance);
        SHOW(touch(wild, 0)), SHOW(touch(wild, 1)), SHOW(getrandom(wild, 1, 0));
    }
    SHOW(code_of_fault(unmapped_after(page, 1 << 20)));
    // These lie between mappings, and where one was before it moved.
    char *far = anonymous(page + (8L << 30), PAGE, PROT_READ | PROT_WRITE, 0);
    SHOW(touch(far, 1)), SHOW(touch(unmapped_after(page, 1 << 20), 1));
    char *reserved = anonymous(NULL, 3 * PAGE, PROT_NONE, 0);
    SHOW(mremap(reserved, PAGE, 2 * PAGE, MREMAP_MAYMOVE) != reserved), SHOW(touch(reserved, 1));
    SHOW(munmap(reserved + 2 * PAGE, PAGE));
    SHOW(failed(mremap(reserved + PAGE, 2 * PAGE, 4 * PAGE, MREMAP_MAYMOVE))), SHOW(touch(reserved + 2 * PAGE, 1));
    // A hole in the heap lasts until the heap shrinks past it.
    char *heap = (char *)(((long)sbrk(5 * PAGE) + PAGE - 1) & -PAGE);
    heap[0] = heap[PAGE] = heap[2 * PAGE] = 7;
    SHOW(munmap(heap + PAGE, PAGE)), SHOW(touch(heap + PAGE, 1)), SHOW(getrandom(heap + PAGE, 1, 0)), SHOW(heap[0] + heap[2 * PAGE]);
    SHOW(mprotect(heap, 3 * PAGE, PROT_READ | PROT_WRITE)), SHOW(touch(heap + PAGE, 0));
    SHOW(code_of_fault(heap + PAGE)), SHOW(code_of_fault(heap + 5 * PAGE));
    SHOW(brk(heap)), SHOW(brk(heap + 3 * PAGE)), SHOW(heap[PAGE]), SHOW(mprotect(heap, 3 * PAGE, PROT_READ | PROT_WRITE));
}

// Root may do anything, and simulated processes are not root.
static void give_up_privileges(void) {
    if (geteuid() == 0) chown(".", 65534, 65534), setgid(65534), setuid(65534);
}

static int opens(const char *path, int flags) {
    int fd = open(path, flags, 0600);
    return fd < 0 ? -1 : close(fd);
}

static void permissions(void) {
    give_up_privileges();
    int fd = open("sealed", O_RDWR | O_CREAT, 0400);
    SHOW(write(fd, "abc", 3));
    SHOW(opens("sealed", O_WRONLY)), SHOW(opens("sealed", O_RDONLY | O_TRUNC)), SHOW(opens("sealed", O_RDONLY));
    SHOW(truncate("sealed", 0)), SHOW(access("sealed", W_OK)), SHOW(access("sealed", X_OK)), SHOW(access("sealed", R_OK));
    SHOW(fchmod(fd, 0200) + opens("sealed", O_WRONLY)), SHOW(opens("sealed", O_RDWR)), SHOW(opens("sealed", O_PATH));
    SHOW(chown("sealed", 0, -1)), SHOW(fchown(fd, getuid(), -1));
    SHOW(mkdir("d", 0700) + opens("d/f", O_CREAT) + chmod("d", 0500));
    SHOW(opens("d/g", O_CREAT)), SHOW(opens("d/f", O_CREAT | O_RDWR)), SHOW(unlink("d/f")), SHOW(unlink("d/g"));
    SHOW(mkdir("d/e", 0700)), SHOW(mkdir("d/f", 0700)), SHOW(rename("d/f", "f")), SHOW(rename("sealed", "d/s"));
    SHOW(link("sealed", "d/s"));
    SHOW(chmod("d", 0600) + size_of("d/f")), SHOW(chdir("d")), SHOW(opens("d", O_RDONLY));
    SHOW(chmod("d", 0300) + opens("d", O_RDONLY)), SHOW(unlink("d/f") + chmod("d", 0700));
    SHOW(opens("name/", O_WRONLY | O_CREAT)), SHOW(rename("sealed", "name/")), SHOW(link("sealed", "name/"));
    SHOW(size_of("name")), SHOW(rmdir("d/.")), SHOW(rename("d", "e/"));
    SHOW(opens("new", O_PATH | O_CREAT)), SHOW(opens("/dev/null", O_CREAT | O_EXCL));
    SHOW(fsync(open("sealed", O_PATH)));
    SHOW(fcntl(open("sealed", O_WRONLY), F_SETLK, &(struct flock){F_RDLCK}));
    SHOW(fcntl(fd, F_SETLK, &(struct flock){9})), SHOW(fcntl(fd, F_SETLK, &(struct flock){F_WRLCK, 9}));
}

static void bad_arguments(void) {
    give_up_privileges();
    int fd = open("f", O_RDWR | O_CREAT, 0600), ends[2], bad = 1 << 28;
    SHOW(pipe2(ends, bad)), SHOW(dup3(fd, 50, bad)), SHOW(eventfd(0, bad)), SHOW(epoll_create(0)), SHOW(epoll_create1(bad));
    SHOW(timerfd_create(99, 0)), SHOW(timerfd_create(CLOCK_MONOTONIC, bad)), SHOW(close_range(9, 8, 0));
    SHOW(flock(fd, LOCK_SH | LOCK_EX)), SHOW(sync_file_range(fd, 0, 0, 8)), SHOW(posix_fadvise(fd, 0, 0, 99));
    SHOW(unlinkat(AT_FDCWD, "f", bad)), SHOW(linkat(AT_FDCWD, "f", AT_FDCWD, "g", bad)), SHOW(access("f", 8));
    SHOW(fstatat(AT_FDCWD, "f", &status, bad)), SHOW(memfd_create("m", 1 << 10)), SHOW(syncfs(99));
    SHOW(pipe(ends) + copy_file_range(fd, NULL, ends[1], NULL, 1, 0)), SHOW(copy_file_range(fd, NULL, fd, NULL, 1, 1));
    SHOW(failed(mmap(NULL, PAGE, PROT_READ, MAP_ANONYMOUS, -1, 0))), SHOW(getrandom(buffer, 1, bad));
    char *page = mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    SHOW(mprotect(page, PAGE, 64)), SHOW(munmap(page, 0)), SHOW(failed(mremap(page, PAGE, PAGE, MREMAP_FIXED, page)));
    SHOW(munmap(page, PAGE) + madvise(page, PAGE, MADV_NORMAL));
    SHOW(waitpid(-1, NULL, 1 << 10)), SHOW(waitid(P_ALL, 0, NULL, 0)), SHOW(syscall(SYS_tgkill, 1, gettid(), 0));
    SHOW(clock_getres(99, NULL)), SHOW(getrusage(9, (void *)large)), SHOW(prctl(12345));
    SHOW(prctl(PR_SET_DUMPABLE, 1) + prctl(PR_GET_DUMPABLE)), SHOW(prctl(PR_SET_TIMERSLACK, 7) + prctl(PR_GET_TIMERSLACK));

    struct rlimit limit;
    SHOW(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 200}) + getrlimit(RLIMIT_NOFILE, &limit) + limit.rlim_max);
    SHOW(setrlimit(RLIMIT_NOFILE, &(struct rlimit){150, 100})), SHOW(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 300}));
    setrlimit(RLIMIT_NICE, &(struct rlimit){0}), setrlimit(RLIMIT_RTPRIO, &(struct rlimit){0});
    SHOW(setpriority(PRIO_PROCESS, 0, 19) + getpriority(PRIO_PROCESS, 0)), SHOW(setpriority(PRIO_PROCESS, 0, 0));
    SHOW(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1})), SHOW(sched_get_priority_max(SCHED_RR));
    SHOW(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}) + sched_getscheduler(0));
    cpu_set_t set = {0};
    SHOW(sched_setaffinity(0, sizeof set, &set));
    CPU_SET(sched_getcpu(), &set);
    SHOW(sched_setaffinity(0, sizeof set, &set) + sched_getaffinity(0, sizeof set, &set)), SHOW(CPU_COUNT(&set));

    sigset_t children;
    sigemptyset(&children), sigaddset(&children, SIGCHLD), sigprocmask(SIG_BLOCK, &children, NULL);
    pid_t child = fork();
    if (child == 0) _exit((setsid() == getsid(0)) + 2 * (setsid() < 0) + 4 * (setpgid(0, 0) < 0));
    struct signalfd_siginfo record;
    SHOW(read(signalfd(-1, &children, 0), &record, sizeof record));
    SHOW((record.ssi_pid == child) + 10 * record.ssi_code + 100 * record.ssi_status);
}

static int set_option(int fd, int level, int name, int value) {
    return setsockopt(fd, level, name, &value, sizeof value) ?: option(fd, level, name);
}

static void socket_options(void) {
    int tcp = socket(AF_INET, SOCK_STREAM, 0), udp = socket(AF_INET, SOCK_DGRAM, 0), local = socket(AF_UNIX, SOCK_STREAM, 0);
    SHOW(socket(AF_INET, SOCK_STREAM, IPPROTO_UDP)), SHOW(socket(AF_INET, SOCK_STREAM | 1 << 28, 0)), SHOW(shutdown(udp, 7));
    SHOW(set_option(tcp, IPPROTO_TCP, TCP_NODELAY, 5)), SHOW(set_option(udp, IPPROTO_TCP, TCP_NODELAY, 1));
    SHOW(set_option(local, IPPROTO_TCP, TCP_NODELAY, 1)), SHOW(set_option(tcp, IPPROTO_IPV6, IPV6_V6ONLY, 1));
    SHOW(set_option(tcp, IPPROTO_TCP, TCP_KEEPIDLE, 0)), SHOW(set_option(tcp, SOL_SOCKET, SO_RCVBUF, 8192));
    SHOW(setsockopt(tcp, SOL_SOCKET, SO_REUSEADDR, "1", 1)), SHOW(setsockopt(tcp, SOL_SOCKET, SO_REUSEADDR, NULL, 4));
    SHOW(option(tcp, SOL_SOCKET, SO_PROTOCOL)), SHOW(option(tcp, SOL_SOCKET, SO_RCVLOWAT));
    struct linger linger = {1, 5};
    setsockopt(tcp, SOL_SOCKET, SO_LINGER, &linger, sizeof linger), linger.l_linger = 0;
    SHOW(getsockopt(tcp, SOL_SOCKET, SO_LINGER, &linger, &(socklen_t){sizeof linger}) + linger.l_linger);
    SHOW(recv(udp, buffer, 1, MSG_ERRQUEUE));

    // With SO_REUSEADDR two sockets may have one address, but only one may listen.
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int twin = socket(AF_INET, SOCK_STREAM, 0);
    set_option(tcp, SOL_SOCKET, SO_REUSEADDR, 1), set_option(twin, SOL_SOCKET, SO_REUSEADDR, 1);
    bind(tcp, (void *)&address, sizeof address), getsockname(tcp, (void *)&address, &(socklen_t){sizeof address});
    SHOW(bind(twin, (void *)&address, sizeof address)), SHOW(listen(tcp, 1)), SHOW(listen(twin, 1));

    // With SO_REUSEPORT both listen, and each gets some of the connections.
    int sharers[2];
    address.sin_port = 0;
    for (int index = 0; index < 2; index++) {
        set_option(sharers[index] = socket(AF_INET, SOCK_STREAM, 0), SOL_SOCKET, SO_REUSEPORT, 1);
        SHOW(bind(sharers[index], (void *)&address, sizeof address) + listen(sharers[index], 99));
        getsockname(sharers[index], (void *)&address, &(socklen_t){sizeof address});
    }
    for (int count = 0; count < 60; count++) connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address);
    SHOW(events_within(sharers[0], POLLIN, 5000) + events_within(sharers[1], POLLIN, 5000));

    struct sockaddr_un name = {AF_UNIX, "socket"};
    SHOW(bind(local, (void *)&name, sizeof name) + listen(local, 1)), SHOW(open("socket", O_RDONLY));
    for (int count = 0; count < 3; count++) SHOW(connect(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), (void *)&name, sizeof name));
}

// Sends a datagram to the socket itself, and shows the control messages that come with it. Like a
// server's reply, it carries the IP_PKTINFO of the one before.
static void show_control_messages(int udp, struct sockaddr_in *address, size_t room) {
    static long control[32];
    struct msghdr message = {address, sizeof *address, &(struct iovec){buffer, 1}, 1, control, 0};
    if (((struct cmsghdr *)control)->cmsg_type == IP_PKTINFO) message.msg_controllen = CMSG_SPACE(12);
    SHOW(sendmsg(udp, &message, 0));
    message.msg_name = NULL, message.msg_controllen = room;
    SHOW(recvmsg(udp, &message, 0)), SHOW(message.msg_controllen), SHOW(message.msg_flags);
    for (struct cmsghdr *it = CMSG_FIRSTHDR(&message); it; it = CMSG_NXTHDR(&message, it)) {
        SHOW(it->cmsg_level), SHOW(it->cmsg_type), SHOW(it->cmsg_len);
        if (it->cmsg_type == IP_PKTINFO) SHOW(((struct in_pktinfo *)CMSG_DATA(it))->ipi_addr.s_addr);
    }
}

// What servers and their libraries set as they start.
static void server_settings(void) {
    int tcp = socket(AF_INET, SOCK_STREAM, 0), udp = socket(AF_INET, SOCK_DGRAM, 0);
    SHOW(option(tcp, SOL_SOCKET, SO_INCOMING_NAPI_ID)), SHOW(option(tcp, SOL_SOCKET, SO_SNDLOWAT));
    SHOW(set_option(tcp, SOL_SOCKET, SO_MAX_PACING_RATE, 1 << 20)), SHOW(set_option(tcp, IPPROTO_IP, IP_FREEBIND, 1));
    SHOW(set_option(tcp, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1));
    SHOW(set_option(socket(AF_UNIX, SOCK_STREAM, 0), SOL_SOCKET, SO_PASSCRED, 1));
    set_option(tcp, IPPROTO_TCP, TCP_INQ, 1), set_option(tcp, SOL_SOCKET, SO_ZEROCOPY, 1);
    SHOW(setsockopt(tcp, IPPROTO_TCP, TCP_CONGESTION, "reno", 4)), SHOW(setsockopt(tcp, IPPROTO_TCP, TCP_CONGESTION, "no such", 7));
    TEXT(getsockopt(tcp, IPPROTO_TCP, TCP_CONGESTION, buffer, &(socklen_t){16}));

    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    bind(udp, (void *)&address, sizeof address), getsockname(udp, (void *)&address, &(socklen_t){sizeof address});
    SHOW(set_option(udp, IPPROTO_IP, IP_PKTINFO, 1)), SHOW(set_option(udp, IPPROTO_IP, IP_RECVTOS, 1));
    for (size_t room = 0; room <= 64; room += 32) show_control_messages(udp, &address, room);

    SHOW(setrlimit(RLIMIT_AS, &(struct rlimit){1L << 34, 1L << 34})), SHOW(setrlimit(RLIMIT_DATA, &(struct rlimit){1 << 30, 1 << 30}));
    SHOW(setrlimit(RLIMIT_CPU, &(struct rlimit){3600, 3600})), SHOW(setrlimit(RLIMIT_NPROC, &(struct rlimit){999, 999}));
    SHOW(setrlimit(RLIMIT_FSIZE, &(struct rlimit){1L << 40, 1L << 40})), SHOW(setrlimit(RLIMIT_NPROC, &(struct rlimit){0, 0}));
    SHOW(malloc(64 << 20) != NULL);
}

#include "conformance_sharing.h"
#include "conformance_rings.h"
#include "conformance_roots.h"

static void redirection(void) {
    int ends[2], file = open("errors", O_RDWR | O_CREAT, 0600);
    SHOW(pipe(ends));
    SHOW(dup2(ends[0], 0));
    SHOW(write(ends[1], "piped", 5));
    TEXT(read(open("/dev/stdin", O_RDONLY), buffer, 9));
    SHOW(dup2(file, 2));
    SHOW(write(open("/dev/stderr", O_WRONLY), "failed", 6));
    TEXT(read(file, buffer, 9));
    TEXT(readlink("/dev/stdout", buffer, 99));
    SHOW(read(open("/dev/zero", O_RDONLY), malloc(4 << 20), 4 << 20));
    SHOW(open("/dev/stdout", O_PATH | O_DIRECTORY));
    SHOW(open("/dev/stdout", O_WRONLY | O_CREAT | O_EXCL, 0600));
    SHOW(unlink("errors"));
    SHOW(lseek(open("/proc/self/fd/2", O_WRONLY | O_TRUNC), 0, SEEK_END));
}

static void lock_upgrades(void) {
    int one = open("lock", O_RDWR | O_CREAT, 0600), other = open("lock", O_RDWR);
    for (int round = 0; round < 2; round++) {
        SHOW(flock(one, LOCK_SH));
        SHOW(flock(other, LOCK_SH));
        SHOW(flock(one, LOCK_EX | LOCK_NB));
        SHOW(flock(other, LOCK_EX | LOCK_NB));
        SHOW(flock(other, LOCK_UN));
    }
}

static void child(void) {
    printf("%s", getenv("GREETING"));
    exit(5);
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    umask(022);
#define SUITE(name) if (!strcmp(arguments[1], #name)) name();
    SUITE(files) SUITE(directories) SUITE(locks) SUITE(memory) SUITE(mapped_files) SUITE(pipes)
    SUITE(polling) SUITE(tcp) SUITE(other_sockets) SUITE(threads) SUITE(signals) SUITE(processes)
    SUITE(shared_mappings) SUITE(protection) SUITE(file_details) SUITE(closing) SUITE(thread_state)
    SUITE(families) SUITE(private_mappings) SUITE(ports) SUITE(child)
    SUITE(permissions) SUITE(bad_arguments) SUITE(socket_options) SUITE(static_data) SUITE(generated_code)
    SUITE(server_settings) SUITE(doubtful_code) SUITE(main_stack) SUITE(wild_pointers)
    SUITE(passed_descriptors) SUITE(shared_memory) SUITE(system_v_memory) SUITE(files_in_memory)
    SUITE(twice_mapped_code) SUITE(multicast) SUITE(approximations) SUITE(uring_files) SUITE(uring_sockets) SUITE(uring_order) SUITE(far_addresses)
    SUITE(redirection) SUITE(lock_upgrades)
    SUITE(symbolic_links) SUITE(scripts) SUITE(users) SUITE(installed_files) SUITE(installed_files_in_a_power_loss)
    for (int at = 0; at < count && !strcmp(arguments[1], "echo"); at++) puts(arguments[at]);
    return 0;
}
