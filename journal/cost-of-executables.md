# What a hunt of executables costs

**Goal.** Five times as many runs for the CPU as aa1cdfea makes, over all systems that ran then, with the kernel under 15%. **It was missed.**
`scripts/hunt-cost` repeats the measurement, for the examples or any descriptions, and `$REPRISE` chooses the version.

The main changes have their own entries: [rewriting when packing](rewriting-when-packing.md), [taking turns](taking-turns.md), [linked copies](linked-copies.md)
and [smaller savings](cheaper-executables.md).

## Measured

aa1cdfea against 7feaffab, alternately, three times each, on a quiet EPYC with a core for each of 22 hunts of 40 core-seconds. Figures are checked seeds and short runs for a core-second: median (range).
*Hunt* is the default hunt, whose short runs differ between the versions. *Seeds* is `--seeds 0..100000`. The new version had `access_stall` off, which the old one lacks,
and chainkv's `recover` client needed `may_fail`. Both ran aa1cdfea's chainkv and farm. etcd is 3.4.

| System | Hunt, old | Hunt, new | Gain | Seeds, old | Seeds, new | Gain | Kernel in the hunt |
|---|--:|--:|--:|--:|--:|--:|--:|
| SQLite | 0.95 (0.93–0.96) | 14.6 (12.9–14.7) | 15.4 | 0.18 (0.18–0.19) | 3.17 (2.96–3.27) | 17.3 | 81 to 12% |
| Node | 0.17 (0.09–0.27) | 1.51 (1.29–1.73) | 8.7 | 0.035 (0.034–0.038) | 0.38 (0.34–0.38) | 10.9 | 27 to 25% |
| etcd, Python client | 0.18 (0.12–0.21) | 0.81 (0.67–0.88) | 4.4 | 0.053 (0.046–0.054) | 0.19 (0.16–0.19) | 3.5 | 54 to 17% |
| etcd, the example | 0.29 (0.28–0.35) | 1.11 (1.06–1.20) | 3.8 | 0.088 (0.084–0.091) | 0.36 (0.29–0.37) | 4.1 | 58 to 11% |
| Redis | 3.64 (3.13–4.20) | 7.06 (7.01–7.92) | 1.9 | 1.18 (1.11–1.25) | 2.39 (2.39–2.45) | 2.0 | 23 to 13% |
| The farm | 2.38 (2.37–3.08) | 4.40 (4.08–4.77) | 1.9 | 0.11 (0.11–0.12) | 1.25 (1.13–1.32) | 10.9 | 7 to 6% |
| Valkey Sentinel | 0.78 (0.56–1.13) | 1.20 (1.10–1.42) | 1.5 | 0.14 (0.13–0.15) | 0.68 (0.63–0.68) | 4.9 | 11 to 11% |
| chainkv | 3.16 (2.73–3.37) | 4.19 (3.39–4.20) | 1.3 | 0.97 (0.89–1.05) | 1.08 (0.99–1.15) | 1.1 | 23 to 26% |
| RocksDB | 4.54 (4.15–4.60) | 5.62 (5.55–5.75) | 1.2 | 2.66 (2.53–2.78) | 2.79 (2.75–2.97) | 1.05 | 7 to 7% |
| Python asyncio | 1.95 (1.75–2.20) | 1.99 (1.66–2.00) | 1.0 | 0.82 (0.77–0.89) | 0.71 (0.68–0.77) | **0.86** | 8 to 7% |
| gRPC | 12.4 (12.4–13.0) | 11.9 (one run) | **0.96** | 4.52 (4.41–4.65) | 4.2 (4.0–4.3) | **0.93** | 5 to 5% |
| **Geometric mean** | | | **2.5** | | | **3.1** | |

The script took five of gRPC's new hunts for errors, since they left an assertion unreached. Its seeds are therefore from the progress line at half time. Why gRPC and Python are slower was not traced.

The three slowest systems checked seed 0 once, side by side on an overloaded machine: MongoDB 7 in 39 s against 79, MinIO in 31 against 50, and ZooKeeper in **147 against 121**.
ZooKeeper's slowest checked run took 24 s against 26, but its run for history failed and was confirmed. That waste has since been removed, and it was not timed again. With these three the seeds' mean is 2.6.

### With default settings

`access_stall` is on here. One hunt of 40 core-seconds each, with the same descriptions, eight minutes apart on an overloaded machine, so these are rough.
The new version then [copied compiled code](linked-copies.md) in every process, which slowed Node. Why Python is slower was not traced.

| System | aa1cdfea | New | Gain | Kernel |
|---|--:|--:|--:|--:|
| SQLite | 1.21 | 8.86 | 7.3 | 84 to 10% |
| etcd | 0.17 | 0.50 | 3.0 | 57 to 21% |
| Node | 0.41 | 0.54 | 1.3 | 35 to 15% |
| Python asyncio | 2.56 | 1.44 | **0.56** | 10 to 9% |
| **Geometric mean** | | | **2.0** | |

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
They were [built later, and gained 1.2 to 1.4 times](snapshots-of-executables.md).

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

A first hunt of a slow system may now mutate plans from its fifth run, and not from its fortieth. That was a change to the search.
