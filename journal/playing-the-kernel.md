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

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

### What is emulated

Each machine looks like Linux 5.10 with two processors and 8 GiB. The processor has SSE4.2 and AES
but no AVX, whatever the real one has, so that a run replays on other machines. For the same reason `rcpps`, `rsqrtps` and their scalar forms are computed in software.
Do not build with
`target-cpu=native`. Keep the symbols. With debug information, stacks have source lines, and `explain`
shows the line that made each send and disk call. Run `explain` from the directory in which you compiled.

- **Threads** run one at a time, and the next is chosen at random. A thread runs until it waits, unless
  a `preempt` or `thread_stall` fault stops it at a system call, an atomic exchange or a turn of a
  spin loop, or an `access_stall` stops it between two accesses to memory. A thread that stays busy uses simulated time: 200 µs for each 262,144 turns of its loops with no system call.
- **Files** have `fsync`, `O_SYNC`, hard and symbolic links, locks and shared mappings. A sync blocks only
  its own thread, and its failure is reported once to each open file. `msync` and `O_SYNC` save only their own pages. A write to a
  full disk may be short. `sync_file_range` makes nothing durable. A store to a shared mapping is an unsynced write.
  A process owns every file, so the owner's permissions are enforced, unless it runs as root. A file has one time, which stands for all three.
  A change of either is durable at once. The order of a directory changes at a restart. `/proc/mounts` and `/proc/self/mountinfo` show the disk as ext4 at `/`.
- **Sockets:** TCP and UDP over IPv4, IPv6 on loopback, Unix streams, pipes, `epoll`, `poll`, `select`,
  `eventfd`, `timerfd` and `signalfd`. TIME_WAIT outlives a process, so a server needs `SO_REUSEADDR` to restart at once.
  Options that only tune speed, such as `TCP_NODELAY` and buffer sizes, are remembered and have no effect. A TCP backlog is never full, and any port may be bound.
  Unix sockets pass descriptors.
- **Broadcast and multicast** work over IPv4, on loopback and between machines. Each machine gets its own copy of a datagram, which meets the faults of its own link.
  The broadcast addresses are 255.255.255.255 and 10.0.0.255, which `getifaddrs` does not report.
- **Shared memory:** anonymous mappings across `fork`, System V segments, and files in `/dev/shm`, which hold POSIX shared memory and semaphores. Futexes work in all three.
  Segments and `/dev/shm` outlive a node's crash, which ends all its processes and so all attachments. A power loss empties both, and no disk fault touches them.
  Only `shmat` and `shmdt` set a segment's times and last user.
- **io_uring** reads, writes, syncs, opens and closes files, and accepts, connects, sends, receives and polls. It has timeouts, cancellation, links, drains, and registered files, buffers and eventfds.
  Requests that are not linked take effect and complete in a random order, so a sync covers only the writes that completed before it was submitted.
  `SQPOLL`, `IOPOLL` and set-up flags after Linux 5.10 fail. Other operations, provided buffers, multishot requests and another process's ring are `unsupported`.
- **Addresses:** a process has 256 GiB of its own. `mmap` also gives it up to 64 GiB that it names between 1 and 16 TiB or 80 and 84 TiB, in whole aligned GiB or with `MAP_FIXED_NOREPLACE`, unless an unrelated process on any machine has them.
  It can make one larger reservation with `PROT_NONE`, of up to 64 TiB, which leaves 32 GiB for other mappings. Using more than the reservation's first 32 GiB is `unsupported`.
- **Processes:** signals with handlers, process groups, `fork`, and `execve` of a script or of a program that is in the build. Priorities and affinities are remembered and have no effect.
- **A deadlock** is reported when threads wait in a cycle for glibc's mutexes or Rust's `Mutex`, or when
  every thread waits on a futex and one of them waits for a lock. Other cycles, such as those through
  an `RwLock`, `parking_lot` or async locks, show only as a failure of `liveness`.
- **Memory** is counted in pages that are not all zeros. The simulator can hold 3 GiB for all machines together. Past that it drops pages that look
  leaked, and still counts them. A run that uses those again, or fills over 3 GiB of mappings at once, is `unsupported`.
  So is one with over 60,000 mappings and gaps between them on all machines together. Neighbours with the same protection count as one.

These end a run as `unsupported`: named pipes, Unix datagrams other than over a `socketpair`,
priority-inheriting futexes, System V semaphores and message queues, `SHM_REMAP`, `SHM_EXEC`, `SHM_LOCK`, 32-bit system calls, `MSG_OOB`, a limit on file size of under 16 GiB, passing a lowered limit on memory, CPU time, processes or open files, `TFD_TIMER_CANCEL_ON_SET`, files of over 16 GiB,
`SO_RCVLOWAT`, IPv6 or source-specific multicast, receiving a timestamp or credentials in a control message, `MSG_MORE` on a datagram, `MSG_TRUNC` on TCP,
a `recvmmsg` that must wait for more, `O_ASYNC`, seals, packet pipes, timers of CPU time, `MAP_32BIT`, `MAP_GROWSDOWN`, `MREMAP_DONTUNMAP`, `SS_AUTODISARM`, rare options of `clone`, `waitid` and `prctl`,
`execve` of an ELF file that cannot be loaded, such as one for another processor, stopping a process, queueing real-time signals, subreapers, over 127 processes on all machines, changing the protection of a program's code or constants, unmapping or mapping over its own pages, `MAP_FIXED` at an address that neither `mmap` gave nor the main stack holds,
`MADV_REMOVE` on a file or shared memory, `MADV_DONTNEED` on or growing a writable copy of a file, one instruction that uses two mappings of one page, instructions whose results depend on the processor (`rdrand`
and the x87's transcendental functions), an `rcpps` whose operand faults, and growing, moving or running code in anonymous memory that a `fork` has
shared. Kernel AIO, `inotify`, `timer_create` for CPU time, for a thread or with another timer's signal, `openat2` and `pidfd_open` fail with `ENOSYS`, and a program that then exits
with an error within a second, or crashes within a millisecond, is `unsupported` too, whatever the cause. The same holds after any other reservation of over 250 GiB, which fails,
and after a hint to `mmap` that cannot be followed, unless the program uses what it gets instead. `clone3` and `rseq`
also fail, but are never blamed, since the C library tries them in every program.

### Rewritten code

The simulator patches system calls, atomic instructions and loops. A jump to any instruction still works, whether or not the file names it. These are `unsupported`: a jump into the middle of a patched instruction,
running a copy of patched code, and a failure that comes from patches in a table among the instructions. To rule out the last, the first run with each symptom is made twice more.
A program's code must end below the address 500 MiB, and its static data below 1.5 GiB.

### Generated code

Code that is generated at run time, as by a JVM, is not rewritten. Its system calls and `rdtsc` are trapped and simulated. An
emulator cannot trap them, so there such code ends the run as `unsupported`. Before a page of it runs, and again after each change, the page is
searched for the opcodes of `cpuid` and of instructions whose results depend on the processor. If one occurs anywhere, even in data or inside another instruction,
the simulator checks the page's instructions as they are reached, which is slower. It does the same in a program's own files where a jump or a pointer leads to a hidden
opcode. A jump that the program computes to such an opcode is `unsupported`, except where the simulator has no room or right to patch it.

### Builds

A build holds the simulator and a copy of every program, library and file, and its ID is the hash of
all that. So a finding replays with `--build`, and a farm can hunt, on machines that have none of
them installed. To use another simulator than the installed one, set `REPRISE_RUNTIME` to the file that
`reprise build --package reprise-programs` made.
