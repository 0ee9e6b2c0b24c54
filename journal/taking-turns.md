# Processes that need the same addresses

**Problem.** All programs run in one real address space. A forked child needs its parent's addresses, and so does each process of a program that is linked at a fixed address,
as Go's are. At each switch all their pages were moved with `mremap`. That was two thirds of a run of SQLite with two processes, over 80% of PostgreSQL's, and 22% of etcd's.

| Option | Cost of a switch | Verdict |
|---|---|---|
| Move every page with `mremap` | A call for each mapping, and a walk of its page tables: 1 ms for SQLite, 5 ms for PostgreSQL | Replaced |
| **Leave the pages in place, and exchange by copying those that differ and are in use** | Two copies of each open page, and no call | Chosen. See `memory/region` |
| A real process for each guest | 5 µs for a futex, and as much again for each system call unless the simulated kernel moves too | **Not built** |

A page is split at its first store, and opened at its next fault. Nothing says when it is no longer used, so it is closed after a lease of 32 exchanges, which grows if it is wanted again at once.

What is left for real processes to gain is the copying and the kernel's part in it. In profiles of hunts, `memmove` is 4 to 7% of Python, etcd and MinIO, and was 18% of SQLite with its mapped file.
All of `mprotect` is 2 to 10%. Two different programs at one fixed address, such as Node and Debian's Python, still move their code by `mremap`: 20 calls there and back, and 3 to 7% of the time.
So the bound is about 1.2 times, before real processes pay for their own switches, for about 3,000 lines. That is an estimate, and not the comparison of two built designs.

The change was not timed by itself. SQLite, whose cost was nearly all switching, shows its size best: see [the cost of a hunt](cost-of-executables.md).
