# Comparing random calls with real Linux

The conformance suites check what their author thought of. An outside check found a dozen differences that they had missed, so a seeded program now makes 300 random calls
on files, TCP, UDP, or pipes and Unix sockets, on Linux and in the emulation. `reprise/linux/tests/linux/random_calls.rs` compares 200 seeds of each. 3,000 of each agreed once.

On Linux it runs in a network namespace, so it has fixed ports and a simulated machine's address. After each call it sends itself a datagram, which queues behind
every other packet. So it never sleeps, and the machine's load does not matter.

## What it found
Its first run came after the fixes of linux-10 to 19, and 562 of 800 seeds still differed. These were real:

| Difference | Now |
|---|---|
| A listener that closed ended its unaccepted connections cleanly. | They are reset, for TCP and Unix sockets. |
| Data that came after `shutdown(SHUT_RDWR)` was taken. | It resets the connection. |
| A reset that came after both ends had finished was an error. | It is ignored. |
| Unix sockets that keep messages apart raised SIGPIPE. | Only streams and pipes do. |
| `FIONREAD` on a pipe's writing end gave zero. | It gives what the pipe holds. |
| `link` and `rename` chose another of two errors that both applied. | They check in Linux's order. |
| `link` and `symlink` left the directory's time alone. | They move it. |
| After a failed `connect`, `getsockname` gave port zero. | It gives the port that the attempt had. |
| `shutdown` before `connect` had no effect on `poll`, and failed on a Unix socket. | The socket reads as ended, and a Unix socket's call succeeds. |
| `shutdown(SHUT_WR)` closed a listener. | It does nothing. |
| `shutdown` let a handshake go on. | It resets the connection. |

Writing it showed one more: a Unix socket was known by its path, so it did not follow a rename. It is now known by its inode.

## What it leaves out
- **Nagle's algorithm and delayed acknowledgements** made 15 of 1,500 seeds differ by timing alone, so its sockets have `TCP_NODELAY`.
- **`listen` after a failed `connect`, and any new use of a socket that was shut down without a connection.** Linux 7.3 refuses several of these with `EINVAL`, and POSIX leaves them open. Each is `unsupported`.
- **One IPv6 socket that talks to both families,** a connection to itself, and two connections with the same two addresses. Each is [`unsupported`](doubted-failures.md).
- **A port whose TIME_WAIT a reset has ended early,** since that depends on timing. A test of its own compares it.
