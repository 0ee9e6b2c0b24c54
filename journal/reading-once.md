# Reading a write's keys once

**The problem.** All five replicas looked up each key of each logged command, sixteen in turn, and an entry that waited for a disk held up all behind it.
A ledger made 3.4 reads for an operation, and reads of 1 ms gave a median of 18 ms.

## Three designs

| | Who reads | What the log holds | State |
|---|---|---|---|
| **At arrival** | All five for writes, and the gateway's replica for logged reads. An entry's keys are looked up together as it arrives. | Commands | [A trial](reading-once.at-arrival.patch) |
| **The head executes** | The head, before it orders the request | New values and replies | [A trial](reading-once.head-executes.patch) |
| **The gateway reads** | The gateway's node, before it submits | Commands, and the values that were read | Built |

Both trials lie on top of the third, and handle no failures. A node of the second ended during one of its three overloaded runs, which was not traced.

Five nodes and the load had eight cores. Files were in memory, and a preloaded library delayed disk calls. The load was pipelines of 16, with 40% transfers, Zipf keys and IDs that begin with the time.
Cold rows had four million accounts of 116 bytes, and a cache of 1%. There were three runs of three or four seconds each. Every balance was checked in the last two rows.

| | 9fe8da5a | At arrival | The head executes | **The gateway reads** |
|---|--:|--:|--:|--:|
| Reads of 1 ms, 5,000 a second: median, ms | 17.4, 18.2, 18.5 | 3.6, 3.7, 3.4 | 4.5, 5.0, 4.3 | 4.7, 5.0, 4.9 |
| Reads of 1 ms: most, thousands a second | 19, 20, 20 | 25, 20, 27 | 49, failed, 56 | 65, 51, 71 |
| Reads of 0.1 ms, 60,000 offered: thousands done | 33, 29, 24 | 25, 23, 26 | 54, 49, 52 | 48, 48, 47 |
| Reads for an operation then: all nodes / the busiest | 3.5 / 0.73 | 2.4 / 0.50 | 0.67 / 0.66 | 0.72 / 0.16 |
| Data in memory: µs of CPU for an operation | | 44, 50, 34 | 27, 31, 24 | 36, 40, 28 |
| Bytes logged for a transfer | | 102 | 151 | 120 |

The third was built first, and these figures came after it was merged. They support it. Its busiest disk does a quarter of the head's reads, every cache stays warm for a failover, and a replica that lacks the values just reads them.
Executing at the head takes a fifth less CPU. It would need a state of uncommitted changes that is right through retries and chain changes, and it logs every reply.

## Each change by itself

| Change | Without | With |
|---|--:|--:|
| Recent changes packed in chunks: µs for an operation | 37, 49, 31 | 38, 45, 30 |
| A pipeline's first reads logged with its write: µs | 38, 45, 30 | 36, 40, 28 |
| The same: median with reads of 1 ms | 6.0, 6.0, 5.9 | 4.7, 5.0, 4.9 |
| A merge in four parts, on four cores: MB/s written | 304, 233, 307 | 608, 471, 672 |

**Packing gained no CPU that shows.** A profile had put a third of the time in the map, its allocations and its sort, but the time is in cache misses, which remain. It lowered p99 from 46, 65 and 48 ms to 42, 50 and 38.

Cutting a merge between tables first made 15% more files, since parts cannot join their remnants. A part now rounds its number of tables down more often.
The merge's figures are from the engine's `cost` example, with 1,500,000 keys and checkpoints of 100,000, on a real disk.

## Beside other stores

These had 32 cores, a real disk and a million accounts. The rivals had 16 cores. Redis had `appendfsync always` and `WAITAOF`, with five replicas.

| Thousands a second (µs of CPU each) | 9fe8da5a | Now | Redis | etcd |
|---|--:|--:|--:|--:|
| Pipelines of 16 | 171 (66), 133 (81), 127 (82) | 186 (34), 160 (40), 182 (33) | 94 (23), 76 (29), 61 (32) | |
| The same, random IDs | 149 (81), 126 (87), 140 (78) | 156 (29), 177 (24), 162 (28) | | |
| Unpipelined | 78 (98), 61 (127), 71 (107) | 81 (60), 87 (52), 86 (55) | 33 (37), 23 (54), 26 (52) | 8 (754), 11 (755), 7 (963) |

**The goal of 25 µs is missed.** Random IDs ran last, on warm caches, which is likely why they seem cheaper.

## Twenty times memory

    chainkv-at-size DIRECTORY --cgroup GROUP --transfers timed --memory-mib 160 --earlier-ids 3000000 --seconds 7 --phases steady,steady,kill

All five shared one disk, whose own syncs took 5 ms under this load. 9fe8da5a served 16,000 to 17,000 a second from cold caches and then 6,000 to 11,000, in three runs, reading 100 to 127 KB for each.
The new store served all 60,000, reading 10 KB for each, with a p99 of 649 ms from cold caches and then 145 ms. **The goal of 50 ms is missed.**

**In the phase with the kill, nodes were killed six times,** with their groups at the limit, and a seventh of the operations failed. Every balance was right. The two later runs had to load their data again, and ran out of time.
What took the memory was not traced. Up to 128 more threads, the saved changes that are now kept, four merges' buffers and freed memory that is returned only every four seconds are all candidates.

## Random IDs

A new ID is nearly always missing, so the oldest level's filter is now read in place of its index and a block. That was not measured again.
With less than about six bits of memory for each ID, no design gets to 0.05 reads: the floor is one read, which is now made on one node in five. An upgraded store's read of its old bucket is too.
The 1,584 bytes written are unchanged. Fewer would take more runs, and so more reads.

## 12 TB, by arithmetic

| At 24,000 transfers and 36,000 reads a second | Needed | Measured |
|---|--:|--:|
| Merging, two uniform accounts and a timed ID each | 220 MB/s | 470 to 670 |
| Reads on each disk, if every key is cold and the cache is 80 GB | 17,000 a second | 7,500, with Zipf keys |
| A copy's floor | 480 MB/s | 340 to 390, earlier |

So merging no longer breaks first. **A rebuild under uniform load does:** its floor is then above what a copy has been seen to reach, so it gives way to nobody, and its source's disk must also read and write 220 MB/s. After that comes space, since IDs add 164 GB a day.
