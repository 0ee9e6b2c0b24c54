// The suites of conformance.c in which processes share memory, descriptors or datagrams.
#include <math.h>
#include <mntent.h>
#include <sys/shm.h>
#include <sys/vfs.h>
#include <xmmintrin.h>

#define IN_CHILD(...) ({ pid_t child = fork(); if (!child) { __VA_ARGS__; _exit(0); } child; })

static int ending_of(pid_t child) {
    int ending;
    return waitpid(child, &ending, 0) < 0 ? -1 : ending;
}

static long pass(int over, const char *text, int count, int *descriptors) {
    long control[256] = {CMSG_LEN(4 * count), SOL_SOCKET | (long)SCM_RIGHTS << 32};
    memcpy(control + 2, descriptors, 4 * count);
    return sendmsg(over, &(struct msghdr){NULL, 0, &(struct iovec){(char *)text, strlen(text)}, 1, control, CMSG_SPACE(4 * count)}, 0);
}

// Shows what arrives, and returns the first descriptor.
static int take(int from, int bytes, int room, int flags) {
    long control[16] = {0, 0, -1};
    struct msghdr message = {NULL, 0, &(struct iovec){buffer, bytes}, 1, control, room};
    TEXT(recvmsg(from, &message, flags)), SHOW(message.msg_controllen), SHOW(message.msg_flags), SHOW(control[0]);
    return control[2];
}

static void passed_descriptors(void) {
    int pair[2], ends[2], many[254] = {0}, got;
    for (int style = SOCK_STREAM; style <= SOCK_DGRAM; style++) {
        socketpair(AF_UNIX, style | SOCK_NONBLOCK, 0, pair), pipe2(ends, O_NONBLOCK);
        SHOW(pass(pair[0], "x", 1, (int[]){999})), SHOW(pass(pair[0], "x", 254, many));
        write(pair[0], "ab", 2), SHOW(pass(pair[0], "cd", 1, ends + 1)), SHOW(pass(pair[0], "ef", 1, ends + 1)), write(pair[0], "gh", 2);
        close(take(pair[1], 1, 64, 0)), close(take(pair[1], 99, 64, MSG_PEEK));
        got = take(pair[1], 99, 64, MSG_CMSG_CLOEXEC | MSG_WAITALL);
        SHOW(fcntl(got, F_GETFD)), SHOW(write(got, "through", 7) + close(got)), TEXT(read(ends[0], buffer, 99));
        close(take(pair[1], 1, 64, 0)), close(take(pair[1], 99, 64, 0));

        // No way of losing a descriptor may keep the pipe open.
        pass(pair[0], "cut", 3, (int[]){ends[1], ends[1], ends[1]}), close(take(pair[1], 99, CMSG_LEN(4), 0));
        pass(pair[0], "no room", 1, ends + 1), take(pair[1], 99, 0, 0);
        pass(pair[0], "plain", 1, ends + 1), TEXT(read(pair[1], buffer, 99));
        SHOW(pass(pair[0], "", 1, ends + 1)), close(take(pair[1], 99, 64, 0));
        pass(pair[0], "unread", 1, ends + 1), close(ends[1]), close(pair[0]);
        SHOW(events(ends[0])), close(pair[1]), SHOW(events(ends[0]));
    }

    // Nor may a socket that is in flight to itself. Linux notices when it next closes a socket.
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair), pipe(ends);
    pass(pair[0], "cycle", 2, (int[]){pair[1], ends[1]}), close(ends[1]), SHOW(events(ends[0]));
    close(pair[1]), close(pair[0]), SHOW(events_within(ends[0], POLLIN, 5000));

    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    SHOW(ending_of(IN_CHILD(got = open("file", O_RDWR | O_CREAT, 0600), write(got, "hello", 5), pass(pair[0], "!", 1, &got))));
    got = take(pair[1], 9, 64, 0), SHOW(lseek(got, 0, SEEK_CUR)), TEXT(pread(got, buffer, 9, 0));
}

static void *shared_pages(int count, int access) { return mmap(NULL, count * PAGE, access, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }

static void shared_memory(void) {
    struct { sem_t go, done; pthread_mutex_t lock; volatile long count; } *it = shared_pages(1, PROT_READ | PROT_WRITE);
    pthread_mutexattr_t kind = {0};
    pthread_mutexattr_setpshared(&kind, 1), pthread_mutexattr_setrobust(&kind, 1), pthread_mutex_init(&it->lock, &kind);
    sem_init(&it->go, 1, 0), sem_init(&it->done, 1, 0);
    for (int worker = 0; worker < 3; worker++) IN_CHILD(for (long turn = 0, seen; turn < 30; turn++)
        pthread_mutex_lock(&it->lock), seen = it->count, sched_yield(), it->count = seen + 1, pthread_mutex_unlock(&it->lock));
    SHOW(ending_of(-1) + ending_of(-1) + ending_of(-1)), SHOW(it->count);
    SHOW(ending_of(IN_CHILD(pthread_mutex_lock(&it->lock)))), SHOW(pthread_mutex_lock(&it->lock));

    // Each process has its own protections and holes, and the rest stays shared.
    char *bytes = shared_pages(4, PROT_READ | PROT_WRITE), *shut = shared_pages(1, PROT_NONE);
    int zeros = open("/dev/zero", O_RDONLY);
    memset(bytes, 1, 4 * PAGE);
    pid_t child = IN_CHILD(
        memset(bytes, 2, 4 * PAGE), munmap(bytes, PAGE), mprotect(bytes + PAGE, PAGE, PROT_READ);
        memset(mmap(bytes + 2 * PAGE, PAGE, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0), 9, PAGE);
        madvise(bytes + 2 * PAGE, 2 * PAGE, MADV_DONTNEED), mprotect(shut, PAGE, PROT_WRITE), *shut = 5;
        sem_post(&it->done), sem_wait(&it->go);
        SHOW(bytes[PAGE]), SHOW(read(zeros, bytes + PAGE, 1)), SHOW(bytes[2 * PAGE]);
        ending_of(IN_CHILD(bytes[3 * PAGE]++)), SHOW(bytes[3 * PAGE]));
    sem_wait(&it->done);
    for (int page = 0; page < 4; page++) SHOW(bytes[page * PAGE]++);
    SHOW(read(zeros, shut, 1)), munmap(bytes, 4 * PAGE), sem_post(&it->go), SHOW(ending_of(child));
    mprotect(shut, PAGE, PROT_READ), SHOW(*shut);
    bytes = mmap(bytes, 4 * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0), SHOW(bytes[0] + bytes[3 * PAGE]);

    // What they map after the fork is not shared, though it may have one address.
    child = IN_CHILD(*(char *)shared_pages(1, PROT_WRITE) = 1, sem_post(&it->done), pause());
    bytes = shared_pages(1, PROT_WRITE), sem_wait(&it->done), SHOW(*bytes);
    kill(child, SIGKILL), SHOW(ending_of(child)), SHOW(it->count);
}

static struct shmid_ds record;
static long attachments(int id) { return shmctl(id, IPC_STAT, &record) ? -1 : record.shm_nattch; }

static void system_v_memory(void) {
    key_t key = 0x52000000 | getpid();
    SHOW(shmget(key, 1, 0600)), SHOW(shmget(key, 0, IPC_CREAT | 0600));
    int id = shmget(key, 5000, IPC_CREAT | IPC_EXCL | 0600);
    SHOW(shmget(key, 1, IPC_CREAT | IPC_EXCL | 0600)), SHOW(shmget(key, 5001, 0)), SHOW(shmget(key, 0, 0) == id);
    SHOW(attachments(id)), SHOW(record.shm_segsz), SHOW(record.shm_perm.mode), SHOW(record.shm_cpid == getpid()), SHOW(record.shm_atime);
    char *bytes = shmat(id, NULL, 0), *again = shmat(id, NULL, SHM_RDONLY);
    bytes[PAGE] = 1, SHOW(attachments(id)), SHOW(again[PAGE]), SHOW(mprotect(again, PAGE, PROT_WRITE));
    SHOW(shmdt(again + PAGE)), SHOW(shmdt(again)), SHOW(shmdt(again)), SHOW(shmat(id, bytes, 0)), SHOW(shmat(id, again + 1, 0));

    sem_init((sem_t *)bytes, 1, 0);
    pid_t child = IN_CHILD(bytes[PAGE] = 2, bytes[8000] = 3, sem_post((sem_t *)bytes), pause());
    sem_wait((sem_t *)bytes), SHOW(bytes[PAGE]), SHOW(bytes[8000]), SHOW(attachments(id));
    kill(child, SIGKILL), SHOW(ending_of(child)), SHOW(attachments(id));
    munmap(bytes, 2 * PAGE), SHOW(attachments(id));
    record.shm_perm.mode = 0640, SHOW(shmctl(id, IPC_SET, &record));
    SHOW(shmat(id, bytes + 1, SHM_RND) == bytes), SHOW(shmctl(id, IPC_RMID, NULL)), SHOW(shmget(key, 0, 0));
    SHOW(attachments(id)), SHOW(record.shm_perm.mode), SHOW(record.shm_perm.__key), SHOW(bytes[PAGE]);
    SHOW(shmdt(bytes)), SHOW(attachments(id)), SHOW(shmat(id, NULL, 0));
}

static void files_in_memory(void) {
    char name[64], path[99];
    sprintf(name, "/conformance-%d", getpid()), sprintf(path, "/dev/shm%s", name);
    SHOW(shm_open(name, O_RDWR, 0));
    int fd = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600);
    SHOW(shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600)), SHOW(posix_fallocate(fd, 0, 2 * PAGE) + fsync(fd)), SHOW(size_of(path));
    sem_t *done = sem_open(name, O_CREAT | O_EXCL, 0600, 0);
    pid_t child = IN_CHILD(
        strcpy(mmap(NULL, 2 * PAGE, PROT_WRITE, MAP_SHARED, shm_open(name, O_RDWR, 0), 0) + PAGE - 2, "hello");
        sem_close(done), sem_post(sem_open(name, 0)));
    SHOW(sem_wait(done)), TEXT(pread(fd, buffer, 9, PAGE - 2)), SHOW(ending_of(child)), SHOW(sem_unlink(name) + shm_unlink(name));
    ftruncate(fd, PAGE + 1), ftruncate(fd, 2 * PAGE), TEXT(pread(fd, buffer, 9, PAGE - 2)), SHOW(size_of(path));

    struct statfs system;
    fstatfs(fd, &system), SHOW(system.f_type);
    SHOW(mkdir(path, 0700) + chdir(path)), SHOW(mkdir("a", 0700)), SHOW(close(creat("a/f", 0600))), SHOW(rmdir("a"));
    SHOW(rename("a", "a/b")), SHOW(rename("a", "b")), SHOW(size_of("a/f")), SHOW(size_of("b/f/x")), SHOW(link("b/f", "g"));
    SHOW(chmod("g", 0640) + size_of("b/f")), SHOW(status.st_nlink), SHOW(status.st_mode), SHOW(rename("g", "b")), SHOW(rename("b", "g"));
    SHOW(rename("g", "/proc/g")), SHOW(unlink("b/f") + unlink("g") + rmdir("b") + rmdir(path));

    int has_root = 0, has_memory = 0;
    FILE *mounts = setmntent("/proc/mounts", "r");
    for (struct mntent *it; (it = getmntent(mounts));) {
        has_root |= !strcmp(it->mnt_dir, "/");
        has_memory |= !strcmp(it->mnt_dir, "/dev/shm") && !strcmp(it->mnt_type, "tmpfs");
    }
    SHOW(has_root), SHOW(has_memory), SHOW(fscanf(fopen("/proc/self/mountinfo", "r"), "%*d %*d %*d:%d %*s %99s", &fd, buffer));
}

static int listener_at(struct sockaddr_in *address, const char *ip) {
    int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1), set_option(fd, IPPROTO_IP, IP_PKTINFO, 1), set_option(fd, IPPROTO_IP, IP_RECVTTL, 1);
    address->sin_addr.s_addr = inet_addr(ip);
    SHOW(bind(fd, (void *)address, sizeof *address)), getsockname(fd, (void *)address, &(socklen_t){sizeof *address});
    return fd;
}

static void announce(int sender, struct sockaddr_in to, const char *ip, int *listeners) {
    to.sin_addr.s_addr = inet_addr(ip);
    SHOW(sendto(sender, ip, strlen(ip), 0, (void *)&to, sizeof to));
    for (int index = 0; index < 4; index++) {
        int control[16] = {0};
        struct msghdr message = {&to, sizeof to, &(struct iovec){buffer, 99}, 1, control, sizeof control};
        events_within(listeners[index], POLLIN, 20), TEXT(recvmsg(listeners[index], &message, 0));
        if (*buffer) printf("  from %x by %d at %x to %x, TTL %d\n", to.sin_addr.s_addr, control[4], control[5], control[6], control[12]);
    }
}

// Everything here stays on loopback.
static void multicast(void) {
    struct sockaddr_in address = {AF_INET}, own = {AF_INET};
    struct ip_mreqn group = {{inet_addr("239.1.2.3")}, {inet_addr("127.0.0.1")}}, unicast = {group.imr_address, group.imr_address};
    int all[4], sender = listener_at(&own, "127.0.0.1");
    for (int index = 0; index < 4; index++) all[index] = listener_at(&address, (char *[]){"0", "0", "239.1.2.3", "127.0.0.1"}[index]);
    if (setsockopt(sender, IPPROTO_IP, IP_MULTICAST_IF, &group.imr_address, 4)) abort();
    SHOW(option(sender, IPPROTO_IP, IP_MULTICAST_IF));
    for (int turn = 0; turn < 2; turn++) SHOW(setsockopt(all[0], IPPROTO_IP, IP_ADD_MEMBERSHIP, &group, 8));
    SHOW(setsockopt(all[0], IPPROTO_IP, IP_ADD_MEMBERSHIP, &unicast, 8)), SHOW(setsockopt(all[0], IPPROTO_IP, IP_ADD_MEMBERSHIP, &group, 4));
    announce(sender, address, "239.1.2.3", all), announce(sender, address, "239.1.2.4", all);
    set_option(all[1], IPPROTO_IP, IP_MULTICAST_ALL, 0), set_option(sender, IPPROTO_IP, IP_MULTICAST_TTL, 7);
    set_option(sender, IPPROTO_IP, IP_MULTICAST_LOOP, 0), announce(sender, address, "239.1.2.3", all);
    for (int turn = 0; turn < 2; turn++) SHOW(setsockopt(all[0], IPPROTO_IP, IP_DROP_MEMBERSHIP, &group, sizeof group));
    // A cached route, or another program, may keep the machine in the group.
    set_option(all[0], IPPROTO_IP, IP_MULTICAST_ALL, 0), set_option(all[2], IPPROTO_IP, IP_MULTICAST_ALL, 0);
    announce(sender, address, "239.1.2.3", all), announce(sender, address, "127.255.255.255", all);
    set_option(sender, SOL_SOCKET, SO_BROADCAST, 1), SHOW(set_option(sender, IPPROTO_IP, IP_TTL, 0)), set_option(sender, IPPROTO_IP, IP_TTL, 9);
    announce(sender, address, "127.255.255.255", all);
    set_option(sender, IPPROTO_IP, IP_TTL, 33), announce(sender, own, "127.0.0.1", (int[]){sender, sender, sender, sender});
}

static void show_approximations(__m128 results, const float *inputs, int count, int of_root) {
    for (int lane = 0; lane < 4; lane++) {
        float result = results[lane], exact = 1 / (of_root ? sqrtf(inputs[lane]) : inputs[lane]);
        if (lane < count && isnormal(result)) SHOW(fabs(result / exact - 1) <= 1.5 / 4096);
        else printf("%a\n", isnan(result) ? NAN : result);
    }
}

static void approximations(void) {
    static float inputs[] __attribute__((aligned(16))) = {3, -7, 1e-20, 1e30, 0, -0.0, INFINITY, -INFINITY, 1e-42, NAN, 3e38, 1};
    __m128 (*generated)(__m128) = mmap(NULL, PAGE, PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), result;
    memcpy(generated, "\x0f\x53\xc0\xc3", 4);
    for (float *four = inputs; four < inputs + 12; four += 4) {
        __m128 it = *(volatile __m128 *)four;
        show_approximations(_mm_rcp_ps(it), four, 4, 0), show_approximations(_mm_rsqrt_ps(it), four, 4, 1);
        show_approximations(_mm_rcp_ss(it), four, 1, 0), show_approximations(_mm_rsqrt_ss(it), four, 1, 1);
        show_approximations(generated(it), four, 4, 0);
        __asm__("rsqrtps -8(%1, %2, 4), %%xmm9; movaps %%xmm9, %0" : "=x"(result) : "r"(four), "c"(2L) : "xmm9");
        show_approximations(result, four, 4, 1);
    }
    __asm__("rcpps %1, %0" : "=x"(result) : "m"(inputs));
    show_approximations(result, inputs, 4, 0);
}
