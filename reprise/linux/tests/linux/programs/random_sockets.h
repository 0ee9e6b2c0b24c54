// Random calls on sockets and pipes, none of which waits.
#include <arpa/inet.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/un.h>

#define SOCKETS 7
#define FIRST_PORT 5000
typedef union { struct sockaddr any; struct sockaddr_in v4; struct sockaddr_in6 v6; struct sockaddr_un local; } Address;
static struct { int fd, family; enum { NEW, BOUND, LISTENING, CONNECTING, USED, SHUT_DOWN } stage; int maps, has_failed; } sockets[SOCKETS];
static int echo, style, is_unix, reuses, has_connected_from_a_port;
// The ports that may be in TIME_WAIT. Linux ends that early if the peer resets, and the emulation does not.
static char may_linger[1 << 16];

// Gives the process a network of its own, in which it has the first simulated machine's address.
static void leave_the_real_network(void) {
    if (unshare(CLONE_NEWNET) && unshare(CLONE_NEWUSER | CLONE_NEWNET)) perror("this test needs a network namespace"), exit(1);
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct ifreq up = {.ifr_name = "lo", .ifr_flags = IFF_UP}, alias = {.ifr_name = "lo:1"};
    memcpy(&alias.ifr_addr, &(struct sockaddr_in){AF_INET, 0, {inet_addr("10.0.0.1")}}, 16);
    if (ioctl(fd, SIOCSIFFLAGS, &up) || ioctl(fd, SIOCSIFADDR, &alias)) perror("lo"), exit(1);
    close(fd);
    cpu_set_t one = {0};
    CPU_SET(sched_getcpu(), &one), sched_setaffinity(0, sizeof one, &one);
}

// Waits until every packet has arrived. On Linux, those of one processor share a queue.
static void settle(void) {
    if (!is_real) usleep(2000);
    for (int turn = 0; is_real && turn < 3; turn++) write(echo, "", 1), read(echo, buffer, 1);
}

// An IPv6 socket that `maps` talks only to IPv4 addresses.
static socklen_t some_address(int family, int is_own, int maps, Address *it) {
    int port = FIRST_PORT + below(2);
    *it = (Address){.local = {family}};
    if (family == AF_UNIX) {
        int is_abstract = below(2);
        printf(" %c%d", is_abstract ? '@' : 's', port);
        return 2 + sprintf(it->local.sun_path, "%c%d", is_abstract ? 0 : 's', port);
    }
    const char *ip = is_own && below(2) ? family == AF_INET ? "0.0.0.0" : "::"
                     : family == AF_INET ? ONE_OF(char *, "127.0.0.1", "127.0.0.1", "127.0.0.2", "10.0.0.1", "0.0.0.0")
                                         : maps ? ONE_OF(char *, "::ffff:127.0.0.1", "::ffff:10.0.0.1") : "::1";
    printf(" %s %d", ip, port);
    it->v4.sin_port = htons(port);
    inet_pton(family, ip, family == AF_INET ? (void *)&it->v4.sin_addr : &it->v6.sin6_addr);
    return family == AF_INET ? sizeof it->v4 : sizeof it->v6;
}

static void show_address(Address *it, socklen_t length) {
    int family = length ? it->any.sa_family : 0, port = ntohs(it->v4.sin_port);
    char text[64];
    if (family == AF_UNIX) printf(" %d `%s`", length, it->local.sun_path + !it->local.sun_path[0]);
    if (family != AF_INET && family != AF_INET6) return;
    inet_ntop(family, family == AF_INET ? (void *)&it->v4.sin_addr : &it->v6.sin6_addr, text, sizeof text);
    printf(" %s %d", text, port > FIRST_PORT + 1 ? -1 : port);
}

static void add_socket(int fd, int family, int stage, int maps) {
    for (int slot = 0; slot < SOCKETS && fd >= 0; slot++)
        if (!sockets[slot].fd) return (void)(sockets[slot] = (typeof(*sockets)){fd, family, stage, maps});
    if (fd >= 0) CALL(close(fd), ", close %d", fd);
}

static void make_sockets(void) {
    int family = is_unix ? AF_UNIX : ONE_OF(int, AF_INET, AF_INET, AF_INET6), is_v6_only = !below(3);
    if (is_unix && !below(3)) {
        int ends[2], kind = ONE_OF(int, 0, SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET);
        kind ? socketpair(AF_UNIX, kind | SOCK_NONBLOCK, 0, ends) : pipe2(ends, O_NONBLOCK);
        printf("%d: %d: pair of style %d", ends[0], ends[1], kind);
        for (int it = 0; it < 2; it++) add_socket(ends[it], AF_UNIX, USED, 0);
        return;
    }
    int fd = socket(family, style | SOCK_NONBLOCK, 0);
    printf("%d: socket of family %d, reuses %d, IPv6 only %d", fd, family, reuses, is_v6_only);
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &reuses, 4), setsockopt(fd, IPPROTO_IPV6, IPV6_V6ONLY, &is_v6_only, 4);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
    add_socket(fd, family, NEW, !is_v6_only);
}

// States that differ only by an acknowledgement, which Linux may delay, count as one.
static int tcp_state(int fd) {
    unsigned char state = 0;
    if (style != SOCK_STREAM || is_unix || getsockopt(fd, IPPROTO_TCP, TCP_INFO, &state, &(socklen_t){1})) return 0;
    return state == TCP_FIN_WAIT1 ? TCP_FIN_WAIT2 : state == TCP_LAST_ACK || state == TCP_CLOSING ? TCP_CLOSE : state;
}

static void use_socket(typeof(*sockets) *it) {
    enum { BIND, LISTEN, CONNECT, ACCEPT, SEND, SEND_TO, RECEIVE, PEEK, POLL, UNREAD, ERROR, NAME, PEER, SHUT, CLOSE, RESET } call =
        style == SOCK_DGRAM ? ONE_OF(int, BIND, BIND, CONNECT, SEND, SEND_TO, SEND_TO, RECEIVE, PEEK, PEEK, POLL, UNREAD, ERROR, NAME, PEER, CLOSE)
        : it->stage == NEW ? ONE_OF(int, BIND, BIND, BIND, CONNECT, CONNECT, CONNECT, POLL, NAME, PEER, below(4) ? NAME : is_unix ? SHUT : below(2) ? LISTEN : SHUT)
        : it->stage == BOUND ? ONE_OF(int, LISTEN, LISTEN, LISTEN, CONNECT, NAME, CLOSE)
        : it->stage == SHUT_DOWN ? ONE_OF(int, POLL, NAME, SHUT, CLOSE) // `connect` and `listen` are unsupported.
        : it->stage == LISTENING ? below(12) ? ONE_OF(int, ACCEPT, ACCEPT, ACCEPT, POLL, NAME) : is_unix || below(2) ? CLOSE : SHUT
        : it->stage == CONNECTING ? ONE_OF(int, CONNECT, CONNECT, POLL, ERROR, RECEIVE, SEND, LISTEN, NAME)
        : ONE_OF(int, SEND, SEND, SEND, RECEIVE, RECEIVE, RECEIVE, PEEK, POLL, POLL, UNREAD, ERROR, NAME, PEER, SHUT, CLOSE, CLOSE, RESET);
    int fd = it->fd, count = 1 + below(100), number = 0;
    Address address = {.local = {0}};
    socklen_t length = sizeof address;
    struct pollfd polled = {fd, POLLIN | POLLOUT | POLLRDHUP};
    if (style == SOCK_DGRAM && it->stage == NEW && below(4)) call = BIND;
    // What is left of the name of a connection that has ended differs between kernels.
    if (call == NAME && it->stage == USED && tcp_state(fd) == TCP_CLOSE) call = POLL;
    // Kernels differ in this too, so it is unsupported.
    if (call == LISTEN && it->has_failed && it->stage != CONNECTING) call = NAME;
    printf("%d: ", fd);
    switch (call) {
    case BIND:
        printf("bind"), length = some_address(it->family, 1, it->maps, &address);
        if (!may_linger[address.v4.sin_port] && !result(bind(fd, &address.any, length))) it->stage = BOUND;
        break;
    case LISTEN: if (!CALL(listen(fd, 100), "listen")) it->stage = LISTENING; break;
    case CONNECT:
        printf("connect"), length = some_address(it->family, 0, it->maps, &address);
        Address own;
        getsockname(fd, &own.any, &(socklen_t){sizeof own});
        // On Linux a TCP socket can connect to itself, and no two connections have the same two addresses.
        if (tcp_state(fd) && it->stage <= BOUND && own.v4.sin_port && (own.v4.sin_port == address.v4.sin_port || has_connected_from_a_port++)) break;
        if (!result(connect(fd, &address.any, length))) it->stage = USED;
        else if (errno == EINPROGRESS) it->stage = CONNECTING;
        else if (it->stage == CONNECTING) it->stage = errno == EISCONN ? USED : below(2) ? NEW : BOUND, it->has_failed = 1;
        if (style == SOCK_STREAM) may_linger[address.v4.sin_port] = may_linger[own.v4.sin_port] = !is_unix && !reuses;
        break;
    case ACCEPT:
        if ((number = CALL(accept4(fd, &address.any, &length, SOCK_NONBLOCK), "accept")) >= 0) show_address(&address, length);
        add_socket(number, it->family, USED, it->maps);
        break;
    case SEND: CALL(write(fd, some_bytes(count), count), "write %d", count); break;
    case SEND_TO:
        printf("sendto"), length = some_address(it->family, 0, it->maps, &address);
        result(sendto(fd, some_bytes(count), count, 0, &address.any, length));
        break;
    case RECEIVE: show_bytes(buffer, CALL(read(fd, buffer, count), "read %d", count)); break;
    case PEEK: if (CALL(recvfrom(fd, buffer, count, MSG_PEEK, &address.any, &length), "peek %d", count) > 0 && !is_unix) show_address(&address, length); break;
    case POLL: poll(&polled, 1, 0), printf("poll = %#x in state %d", polled.revents, tcp_state(fd)); break;
    case UNREAD: CALL(ioctl(fd, FIONREAD, &number) ?: number, "FIONREAD"); break;
    case ERROR: CALL(getsockopt(fd, SOL_SOCKET, SO_ERROR, &number, &length) ?: -!!(errno = number), "SO_ERROR"); break;
    case NAME: if (!CALL(getsockname(fd, &address.any, &length), "getsockname")) show_address(&address, length); break;
    case PEER: if (!CALL(getpeername(fd, &address.any, &length), "getpeername")) show_address(&address, length); break;
    case SHUT:
        CALL(shutdown(fd, count % 3), "shutdown %d", count % 3);
        if (it->stage == NEW || it->stage == LISTENING && count % 3 != SHUT_WR) it->stage = SHUT_DOWN;
        break;
    case RESET: CALL(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)), "linger"), printf(", ");
    case CLOSE: CALL(close(fd), "close"), it->fd = 0;
    }
}

static void note_broken_pipe(int signal) { printf(" SIGPIPE"); }

static void use_sockets(const char *area) {
    struct sockaddr_in own = {AF_INET, htons(4000), {inet_addr("127.0.0.1")}};
    style = strcmp(area, "udp") ? SOCK_STREAM : SOCK_DGRAM, is_unix = !strcmp(area, "unix");
    reuses = style == SOCK_STREAM && below(3);
    if (is_real) leave_the_real_network();
    echo = socket(AF_INET, SOCK_DGRAM, 0), bind(echo, (void *)&own, sizeof own), connect(echo, (void *)&own, sizeof own);
    signal(SIGPIPE, note_broken_pipe);
    for (int step = 0; step < 300; step++, puts(""), settle()) {
        int slot = below(SOCKETS);
        if (is_unix && !below(25)) below(2) ? CALL(unlink("s5000"), "unlink s5000") : CALL(rename("s5001", "s5000"), "rename s5001 s5000");
        else sockets[slot].fd ? use_socket(&sockets[slot]) : make_sockets();
    }
}
