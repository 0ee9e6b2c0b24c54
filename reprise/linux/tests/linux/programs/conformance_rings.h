// The suites of conformance.c for io_uring, and for addresses of the program's own choice.
#include <linux/io_uring.h>

static struct { int fd, queued; struct io_uring_params params; char *sq, *cq; struct io_uring_sqe *entries; } ring;
#define SQ(field) (*(volatile unsigned *)(ring.sq + ring.params.sq_off.field))
#define CQ(field) (*(volatile unsigned *)(ring.cq + ring.params.cq_off.field))
#define QUEUE(operation, ...) enqueue((struct io_uring_sqe){IORING_OP_##operation, __VA_ARGS__})
#define AFTER(millis) .addr = (long)&(struct timespec){0, (millis) * 1000000L}, .len = 1
#define BYTES(pointer, count) .addr = (long)(pointer), .len = count

static int enter(int submit, int wanted) { return syscall(SYS_io_uring_enter, ring.fd, submit, wanted, IORING_ENTER_GETEVENTS, NULL, 0L); }
static int enrol(int command, void *array, int count) { return syscall(SYS_io_uring_register, ring.fd, command, array, count); }
static void *part_of_ring(long part, long bytes) { return mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, ring.fd, part); }

static void open_ring(int entries, int maps_once) {
    ring.params = (struct io_uring_params){0}, ring.fd = syscall(SYS_io_uring_setup, entries, &ring.params);
    ring.sq = part_of_ring(IORING_OFF_SQ_RING, PAGE), ring.cq = maps_once ? ring.sq : part_of_ring(IORING_OFF_CQ_RING, PAGE);
    ring.entries = part_of_ring(IORING_OFF_SQES, PAGE);
}

static void enqueue(struct io_uring_sqe entry) {
    unsigned place = SQ(tail) & SQ(ring_mask);
    entry.user_data = ring.queued++, ring.entries[place] = entry, (&SQ(array))[place] = place, SQ(tail)++;
}

static int submit(void) { return enter(SQ(tail) - SQ(head), 0); }

struct completion { long user_data; int res, flags; };

static struct completion next_completion(void) {
    while (CQ(head) == CQ(tail)) enter(0, 1);
    struct completion next = ((struct completion *)&CQ(cqes))[CQ(head) & CQ(ring_mask)];
    return CQ(head)++, next;
}

// Shows the results in the order of submission.
static void show_results(const char *title) {
    int results[99];
    submit(), printf("%s:", title);
    for (int count = 0; count < ring.queued; count++) {
        struct completion it = next_completion();
        results[it.user_data] = it.res;
    }
    for (int index = 0; index < ring.queued; index++) printf(" %d", results[index]);
    printf(" %s\n", buffer), memset(buffer, 0, sizeof buffer), ring.queued = 0;
}

static void uring_files(void) {
    SHOW(syscall(SYS_io_uring_setup, 0, &ring.params)), open_ring(5, 0), SHOW(SQ(ring_entries)), SHOW(CQ(ring_entries));
    SHOW(syscall(SYS_io_uring_enter, 1, 0, 0, 0, NULL, 0L)), SHOW(enter(1, 1));
    QUEUE(OPENAT, .fd = AT_FDCWD, BYTES("file", 0600), .open_flags = O_RDWR | O_CREAT), submit();
    int fd = next_completion().res, counter = eventfd(0, 0);
    ring.queued = 0;
    struct iovec parts[] = {{"hello ", 6}, {"world", 5}};
    QUEUE(WRITEV, IOSQE_IO_LINK, .fd = fd, BYTES(parts, 2)), QUEUE(FSYNC, IOSQE_IO_LINK, .fd = fd), QUEUE(READ, .fd = fd, BYTES(buffer, 99));
    submit(), memset(parts, 0, sizeof parts), show_results("linked, with the vector reused");
    QUEUE(READ, IOSQE_IO_LINK, .fd = fd, .off = 6, BYTES(buffer, 99)), QUEUE(NOP), QUEUE(NOP), show_results("short read");
    QUEUE(FSYNC, IOSQE_IO_HARDLINK, .fd = 999), QUEUE(FSYNC, IOSQE_IO_LINK, .fd = 999), QUEUE(NOP), show_results("hard link");
    QUEUE(WRITE, .fd = fd, BYTES("J", 1)), QUEUE(WRITE, .fd = fd, .off = 6, BYTES("W", 1), .rw_flags = RWF_DSYNC);
    QUEUE(FSYNC, IOSQE_IO_DRAIN, .fd = fd), QUEUE(READ, .fd = fd, .off = -1, BYTES(buffer, 8)), show_results("drain"), SHOW(lseek(fd, 0, SEEK_CUR));
    struct statx found;
    QUEUE(FALLOCATE, IOSQE_IO_LINK, .fd = fd, .addr = 9000), QUEUE(STATX, .fd = AT_FDCWD, .off = (long)&found, BYTES("file", STATX_SIZE));
    show_results("size"), SHOW(found.stx_size);

    for (int turn = 0; turn < 2; turn++) SHOW(enrol(IORING_REGISTER_FILES, (int[]){-1, fd}, 2));
    SHOW(enrol(IORING_REGISTER_BUFFERS, &(struct iovec){large + PAGE, 9}, 1)), QUEUE(CLOSE, .fd = fd), show_results("close"), SHOW(close(fd));
    for (int file = 0; file < 3; file++) QUEUE(READ_FIXED, IOSQE_FIXED_FILE, .fd = file, BYTES(large + PAGE, 5));
    show_results("registered"), puts(large + PAGE), QUEUE(READ_FIXED, IOSQE_FIXED_FILE, .fd = 1, BYTES(large + PAGE, 10)), show_results("outside");
    SHOW(enrol(IORING_UNREGISTER_FILES, NULL, 0)), SHOW(enrol(IORING_UNREGISTER_FILES, NULL, 0));
    SHOW(enrol(IORING_REGISTER_EVENTFD, &counter, 1)), SHOW(events_within(ring.fd, POLLIN, 0)), QUEUE(NOP), submit();
    SHOW(events_within(counter, POLLIN, 5000)), SHOW(events_within(ring.fd, POLLIN, 0));
    for (int count = 0; count < 30; count++) QUEUE(NOP), submit();
    usleep(5000), SHOW(SQ(flags) & IORING_SQ_CQ_OVERFLOW), show_results("overflow");
}

static void do_nothing(int signal) {}

static void uring_sockets(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), server = 0, ends[2];
    bind(listener, (void *)&address, sizeof address), listen(listener, 9), getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    open_ring(8, 1), QUEUE(ACCEPT, .fd = listener), QUEUE(CONNECT, .fd = client, .off = sizeof address, .addr = (long)&address), SHOW(enter(2, 2));
    server = next_completion().res + next_completion().res, ring.queued = 0;
    QUEUE(RECV, .fd = client, BYTES(buffer, 99)), QUEUE(TIMEOUT, IOSQE_IO_HARDLINK, AFTER(5)), QUEUE(SEND, .fd = server, BYTES("late", 4)), show_results("waits");
    struct msghdr out = {NULL, 0, &(struct iovec){"message", 7}, 1}, in = {NULL, 0, &(struct iovec){buffer, 99}, 1, large, 64, -1};
    QUEUE(POLL_ADD, IOSQE_IO_LINK, .fd = server, .poll_events = POLLIN), QUEUE(RECVMSG, .fd = server, BYTES(&in, 1)), QUEUE(SENDMSG, .fd = client, BYTES(&out, 1));
    show_results("messages"), SHOW(in.msg_controllen), SHOW(in.msg_flags);
    QUEUE(RECV, .fd = server, BYTES(buffer, 9), .msg_flags = MSG_DONTWAIT), show_results("does not wait");
    QUEUE(RECV, IOSQE_IO_LINK, .fd = server, BYTES(buffer, 9)), QUEUE(LINK_TIMEOUT, AFTER(5)), show_results("too slow");
    QUEUE(SEND, IOSQE_IO_LINK, .fd = server, BYTES("x", 1)), QUEUE(LINK_TIMEOUT, AFTER(60000)), show_results("in time");
    QUEUE(RECV, .fd = server, BYTES(buffer, 9)), QUEUE(TIMEOUT, AFTER(60000)), QUEUE(POLL_ADD, .fd = server, .poll_events = POLLIN), submit();
    QUEUE(ASYNC_CANCEL, .addr = 0), QUEUE(TIMEOUT_REMOVE, .addr = 1), QUEUE(POLL_REMOVE, .addr = 2), QUEUE(ASYNC_CANCEL, .addr = 99), show_results("cancelled");
    QUEUE(TIMEOUT, .off = 1, AFTER(60000)), QUEUE(NOP), show_results("counted");
    long start = millis();
    QUEUE(TIMEOUT, AFTER(200)), SHOW(enter(1, 5)), SHOW(millis() - start >= 200), show_results("ends a longer wait");
    struct io_uring_getevents_arg limit = {.ts = (long)&(struct timespec){0, 1000000}};
    SHOW(syscall(SYS_io_uring_enter, ring.fd, 0, 1, IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &limit, sizeof limit));
    signal(SIGALRM, do_nothing), ualarm(20000, 20000), SHOW(enter(0, 1)), ualarm(0, 0);
    QUEUE(RECV, .fd = server, BYTES(buffer, 9)), submit(), close(server), QUEUE(SHUTDOWN, .fd = client, .len = SHUT_WR), show_results("outlives its descriptor");

    pipe(ends), QUEUE(READ, .fd = ends[0], BYTES(buffer, 9)), submit(), close(ends[0]), SHOW(events(ends[1]));
    munmap(ring.sq, PAGE), munmap(ring.entries, PAGE), close(ring.fd);
    while (!events_within(ends[1], 0, 5000)) {}
    SHOW(events(ends[1]));
}

// Not a suite, since the order varies.
static void uring_order(void) {
    int fd = open("file", O_RDWR | O_CREAT | O_APPEND, 0600);
    open_ring(8, 1);
    for (int index = 0; index < 3; index++) QUEUE(WRITE, .fd = fd, BYTES("abc" + index, 1));
    enter(3, 3), pread(fd, buffer, 9, 0), puts(buffer);
}

static void far_addresses(void) {
    const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, zeros = open("/dev/zero", O_RDONLY);
    char *wanted = (char *)(5L << 40), *edge = wanted + (1 << 30) - 1;
    SHOW(mmap(wanted, 2L << 30, PROT_NONE, flags, -1, 0) == wanted), SHOW(read(zeros, edge, 2));
    SHOW(failed(mmap(wanted, 1 << 30, PROT_NONE, flags | MAP_FIXED_NOREPLACE, -1, 0)));
    SHOW(mprotect(edge + 1 - PAGE, 2 * PAGE, PROT_WRITE)), SHOW(edge[0] + edge[1]), SHOW(read(zeros, edge, 2)), edge[0] = edge[1] = 1;
    SHOW(ending_of(IN_CHILD(SHOW(edge[0]++ + edge[1]++), SHOW(mmap(wanted - (1 << 30), 1 << 30, PROT_NONE, flags, -1, 0) + (1 << 30) == wanted))));
    SHOW(edge[0] + edge[1]), SHOW(munmap(wanted, 1 << 30)), SHOW(read(zeros, edge, 1)), SHOW(mmap(wanted, 1 << 30, PROT_READ, flags, -1, 0) == wanted), SHOW(*edge);
    char *small = (char *)(81L << 40) + 5 * PAGE;
    SHOW(mmap(small, PAGE, PROT_WRITE, flags | MAP_FIXED_NOREPLACE, -1, 0) == small), SHOW(read(zeros, small, 1)), SHOW(read(zeros, small - 1, 1));
    *small = 1, SHOW(madvise(small, PAGE, MADV_REMOVE)), SHOW(*small);

    char *huge = mmap(NULL, 8L << 40, PROT_NONE, flags, -1, 0), *other = mmap(NULL, 1 << 30, PROT_NONE, flags, -1, 0);
    SHOW(failed(huge)), SHOW(other < huge || other >= huge + (8L << 40)), SHOW(madvise(huge, 8L << 40, MADV_DONTDUMP));
    SHOW(mprotect(huge + (1 << 30), PAGE, PROT_WRITE)), SHOW(huge[1 << 30]++), SHOW(read(zeros, huge + (1L << 40), 1)), SHOW(munmap(huge, 8L << 40));
}
