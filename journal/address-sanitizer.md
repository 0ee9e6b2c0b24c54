# AddressSanitizer in one address space

Its runtime maps 14 TiB of shadow and 4 TiB for its allocator at fixed addresses. All simulated processes live in one real address space, so such a build could not start.

| Option | Result |
|---|---|
| A runtime of our own in place of `libasan.so` | Fast, but it would check less than the real one, and so pass bugs. Clang and Rust link theirs statically. Not built. |
| Patch the allocator's address for each process | It is folded into many constants, and each process would need 4 TiB. Not built. |
| **Let all such processes take turns at those addresses** | Chosen. Forked processes and static data at fixed addresses already do, so it is one more region. |

A mapping of over 64 MiB there gets pages 64 KiB at a time, when it is first touched. That fault depends only on the program, so runs replay.

The first try reported a SEGV in every run, and a check that only asks for some finding took that for success. The shadow ends 2 GiB into what was the first slot, so the first node's own code lay where the runtime allows none. The slots now begin one later.

With gcc 12 and a program that does little but allocate, a seed costs 1.5 core-seconds with one node, and 27 with three, which are linked at a fixed address too (8 seeds each, on a busy machine). The quarantine keeps handing out fresh pages, and each costs a fault and a copy at each turn.
Giving each family the shadow of its own slot would spare some of that, and is not built.

LeakSanitizer stops the process with `ptrace` as it exits, so it is turned off. ThreadSanitizer and MemorySanitizer want the program itself at certain addresses, which no slot has.
