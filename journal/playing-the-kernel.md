# Playing the kernel for an unmodified program

`reprise/linux` loads one copy of an executable for each node, rewrites the instructions that reach the
world, and answers them. An earlier throwaway prototype had measured the ways to intercept a system
call: 21 ns for a rewritten jump, 1,160 ns for a seccomp signal, 3,400 ns for ptrace. That choice was
not reopened. This entry covers the decisions that followed. Options without numbers were not built.

## Preemption is a fault, and off otherwise

The prototype preempted threads in every run. Then a race needs no fault, so its plan shrinks to
nothing and says nothing. Here threads run until they wait, and `preempt` and `thread_stall` are windows
in the plan, with luck keyed by fault, node and time. In a small program with a lock inversion, 61 of
400 seeds deadlocked, and the first shrank from 13 faults to one window of 1 µs (0235d31).

The points are system calls, `xchg`, `lock cmpxchg`, `lock xadd`, `pause`, and the back edge of a short
loop that changes nothing. The first version counted down before that back edge, and resumed in the
stub. Go 1.27 then never finished a garbage collection beside a spinning goroutine, because it acts on
its preemption signal only at an address that it knows. The countdown now follows the taken branch, and
resumes at the loop's own head.

## Deadlocks

| Option | Why not |
|---|---|
| Only when every thread waits | A server always has a thread in `epoll_wait`, so this misses the usual case. |
| Two threads that have waited on locks for a long time | The idle workers of two pools do exactly that. A test holds this case. |
| **A cycle of holders** | Chosen. |

glibc's mutex names its holder. Rust's does not, so in a Rust program each successful 32-bit `cmpxchg`
notes the taker's stack pointer in a table. The first version looked for cycles on a timer, two seconds
later, and the explanation then showed an empty timer event and not the preemption. Now the wait that
closes the cycle is the event that fails. `RwLock`, `parking_lot` and Go's mutexes have no known holders.

## Shared mappings

Comparing a whole mapping with its file at each call would be exact, and hopeless for a map of a
gigabyte. A page fault for each store would cost microseconds on SQLite's index of its log. So pages
start protected, the first store makes a page watched, and only watched pages are compared. A store
then becomes an ordinary unsynced write, and the disk model needed no change.

## Addresses

Forked children, and nodes whose program is linked at a fixed address, take turns at their addresses by
`mremap`. Moving all of etcd's 22 MB in aligned 2 MiB blocks looked fastest. It was not: one seed took
1.5 s, against 1.1 s when only the data moves (0b6bade), and under QEMU, which translates moved code
again, more than two minutes against 7 s. Linux still takes nearly half of etcd's time.

A run gave another hash under QEMU, which appears to ignore `MADV_DONTNEED` on some mappings. Large
ranges are now mapped afresh, and that seed has the same hash in both places.

## What is refused, and what is unsupported

Programs probe for `io_uring` and fall back, so ending the run there would exclude them. But a program
that cannot fall back must not be listed as having a bug. So the call fails with `ENOSYS`, and a process
that fails within a millisecond is `unsupported`. That rule at first hid a real failure: Go probed
netlink at its start, and etcd exited 0.9 ms later over a torn log. A refusal is now forgotten once the
program opens a file on its disk, syncs, listens or connects.

## Speed: one target met and one missed

Medians of five alternating runs of 0b6bade on an idle AMD EPYC, for the whole process, loading included.

| Run | Measured | Range | Target |
|---|--:|--:|--:|
| Ten minutes of five `chainkv serve`, 25 operations a second, no faults | 1.39 s | 1.36 to 1.43 | under 2 s |
| The yardstick (455,496 messages) on current-thread tokio, 15 nodes, with preemption | 1.76 s | 1.73 to 1.89 | madsim's |
| The yardstick on madsim 0.2.34 | 0.73 s | 0.71 to 0.78 | |

On a busy machine of the same make the yardstick took 1.08 to 1.22 s against madsim's 0.68 to 0.76, and
the prototype, with no simulator around it, 0.58 s. The difference between the two machines was not
explained. tokio itself is 46% of the time, the switches about 8%, and no other function is above 5%.

Moving each node's code and data by a few pages, so that nodes do not share sets in the processor's
TLB and predictors, took an incremental build from 1.16 s to 0.87 s (medians of three, on the busy
machine). Entering the program by a jump and not a call, and reusing buffers, gave less than the noise.
What is left to try is answering an empty `recv` without leaving the program, and tuning the runtime by
profile.

## Signals for the guided search

Log-line shapes and disk calls reach the search as they do for handlers. Call sites are new: a hash of
the ten functions above each sync, rename, connect and the like. Twelve guided hunts of Redis for each
row, on one core, each stopped at its first finding (a lost write, or a refusal to start on a torn log):

| Signals | Median core-seconds | Range |
|---|--:|--:|
| None | 6.0 | 1.7 to 24 |
| All but call sites | 7.9 | 2.5 to 41 |
| All | 12.4 | 3.3 to 41 |

No signal helped, and the differences are within the noise of twelve trials. Both bugs are shallow, so
this says nothing of deep ones. Call sites stay on, because a program that logs nothing has no other
markers; `guided.signals` in a profile turns them off.
