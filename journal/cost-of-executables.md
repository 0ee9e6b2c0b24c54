# What a hunt of executables costs

**Goal.** Five times as many runs for the CPU as aa1cdfea makes, over all systems that ran then, with the kernel under 15%. **It was missed.**
`scripts/hunt-cost` repeats the measurement, for the examples or any descriptions, and `$REPRISE` chooses the version.

The main changes have their own entries: [rewriting when packing](rewriting-when-packing.md), [taking turns](taking-turns.md), [linked copies](linked-copies.md)
and [smaller savings](cheaper-executables.md).

## The roofline

Shares of `perf`'s samples in one hunt of each, on an overloaded machine, before the trials below. *Own* is the programs' code, with the rewriter's stubs and copies.
ZooKeeper's and MinIO's are from one replay.

| System | Own | Kernel | Most that is left to gain | Largest other parts |
|---|--:|--:|--:|---|
| Python asyncio | 75% | 11% | 1.3 times | `mprotect`, exchanging static data |
| Valkey Sentinel | 68% | 14% | 1.5 | `mprotect` |
| ZooKeeper | 68% | 16% | 1.5 | Faults in generated code |
| RocksDB | 66% | 11% | 1.5 | Unwinding, `mprotect` |
| gRPC | 62% | 10% | 1.6 | `mprotect`, unwinding |
| MinIO | 59% | 21% | 1.7 | Exchanging static data, `mremap` |
| Node | 59% | 24% | 1.7 | Faults in generated code, `mremap` |
| etcd | 57% | 16% | 1.8 | `mprotect`, exchanging static data |
| Redis | 57% | 18% | 1.8 | `mprotect` at each `fork` and boot |
| chainkv | 36% | 22% | 2.8 | Crossing into the program, `mincore` |
| SQLite, two processes | 26% | 16% | 3.8 | Comparing mapped pages, exchanging pages |

Under aa1cdfea the own code of gRPC already had 50%, of Python 68%, of RocksDB 45%, of ZooKeeper 44% and of MinIO 31%. So no cheaper simulator could make those five times as fast.
Only running less of their code could, which means snapshots. The first boot is a tenth to a half of a short run, so those would gain 1.1 to 2 times.
**They were not built.** Runs would have to share their luck and settings up to readiness, which changes the search.

## Further trials

Both versions ran the same runs side by side, with the same plans. Times varied by 10% between equal builds, so a gain is judged by the programs' own share of the samples, once each.

| Trial | Gain | Kept |
|---|---|---|
| Remember how to unwind each place | RocksDB 1.05 | Yes |
| Count only memory that can be read, with fewer calls of `mincore` | etcd 1.04, chainkv 1.04, both with the unwinding | Yes |
| Compare a mapped file's pages in place | SQLite 1.15 | Yes |
| Fewer calls of `mprotect` for a new stack and after a `fork` | None that shows in Redis | Yes: it has one case fewer |
| Do not confirm the failure of a run that only gives a process its history | Two runs, whenever that run fails. Not timed | Yes |
| Huge pages for code at a fixed address, for heaps, or for both | None in etcd, Python or Node. Node held 200 MB more | No |
| Clear a mapping of 1 GiB, in place of dropping it | A loss for chainkv: `change_protection` went from 0.7% to 3.7% | No |
| Scan `mincore`'s answers with a vectorised loop, in place of `memcmp` | A loss: 3.7% of chainkv against 2.3% | No |
| Profile-guided optimisation of the runtime, trained on gRPC and SQLite | Redis 1.07, chainkv and RocksDB 1.01, with slightly different plans | No: 3 MB of counts that go out of date |

In this virtual machine `mprotect` costs 3 µs, and 66 ns more for each page that is in memory. So keeping pages for the next boot is not free.
Huge pages were expected to spare the processor's TLB. They may gain more on a machine that is not virtual.

A first hunt of a slow system is now guided from its fifth run, and not from its fortieth. That was a change to the search.
