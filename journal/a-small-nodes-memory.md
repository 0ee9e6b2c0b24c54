# A small node's memory

**The problem.** With 160 MiB each, nodes [were killed six times](reading-once.md#twenty-times-memory) in one run at size. The suspects were the lookups' threads, the saved changes, four merges' buffers, and retries that carry no values.

## Where it went

The same load ran with no limit, on 2.2 million accounts whose tables were dropped from the page cache every 0.7 s. The nodes' anonymous memory peaked at 147 to 163 MiB, with a cache of 40.
A wrapper of the allocator then counted live bytes by size.

| On one node | MiB |
|---|--:|
| The cache | 36 to 38 |
| Recent, frozen and saved changes, the log, and the rest | 10 to 15 |
| A merge, at its peak: four buffers that had doubled to 4 MiB, and read-ahead | 15 to 20 |
| **Live, at most** | **68** |
| Resident just after a purge | 76 to 103 |
| **Resident just before the next** | **107 to 150** |

So the saved changes and the retries were wrong guesses, and the threads a minor cause. **More than half of the memory was free.** Each part of a merge has a new thread with pages of its own, and its buffers passed through every size on their way up. All of that stayed until the next purge, four seconds later.
It is no effect of the kill either. That phase was only the last and the longest.

## Each change

These are single runs on an overloaded machine, at 12,000 to 20,000 operations a second. Each row adds to those above it.

| Change | Peak of the six processes, MiB |
|---|--:|
| None | 111 to 153 |
| Purge four times a second | 100 to 118 |
| A table's buffer is allocated once | 85 to 107 |
| Read ahead by 64 KiB, and not 512 | 75 to 89 |

The last would slow the common merge, of two runs, on a disk with a long latency. So the runs of one walk share 1 MiB instead, which leaves that merge as it was, and gives each of nine runs 114 KiB.

| Dropped | Why |
|---|---|
| The allocator keeps no full pages for a thread | No gain showed: 113 to 129 MiB, in a run that was overloaded. |
| Write tables in pieces of 32 KiB | Not built. It would save 8 MiB more, but a checkpoint that cannot fit would first take half of the log's last room. |

## A new thread for every slow read

A worker's thread ends after a job of 2 ms, to release the allocator's pages. Since lookups became jobs, a slow disk ended a thread for nearly every one. A thread now stays until it has also used 2 ms of processor time.

| Reads of 2 ms, uniform keys, 4,000 a second; two clusters each, in turn, on a busy machine | Before | After |
|---|--:|--:|
| µs of CPU for an operation | 348, 338, 344, 381 | 239, 249, 254, 263 |
| Median, ms | 11.1, 11.8, 13.1, 15.5 | 9.4, 9.8, 10.6, 10.2 |

## Under a real limit

    chainkv-at-size DIRECTORY --cgroup GROUP --transfers timed --memory-mib 160 --earlier-ids 3000000 --seconds 7 --phases steady,steady,kill

The store before these changes and after them ran in turn, three times each, on the same data and a quiet machine of 32 cores. All five nodes shared one disk. Every balance was right.

| 60,000 a second | Before | After |
|---|--:|--:|
| Nodes killed for memory | 3, 7, 1 | 0, 0, 0 |
| Anonymous memory of the largest, MiB | 165, 161, 158 | 138, 128, 138 |
| µs of CPU for an operation, once warm | 145, 154, 147 | 129, 130, 131 |
| p99 from cold caches, ms | 894, 907, 642 | 438, 377, 643 |
| p99 in the next seven seconds | 537, 214, 228 | 227, 112, failed |
| Median through the kill and the return | 3,310; 4,895; 3,486 | 2,085; 1,300; 3,037 |
| Operations that failed then | 4.7, 15, 2.5% | 0.15, 0.13, 0.16% |
| The disk's own p99 for a sync | 17 to 35 | 17 to 29 |

"Failed" means that over 1% did: those that were due just before the kill count in that phase. **The goals of 50 and 300 ms are missed.** A commit waits for the slowest of five syncs on one disk, which is also reading 700 MB/s, and the cluster falls seconds behind while a node is away or copying.
Whether the disk or the gateways' four lanes set that limit was not found, and five disks have not been tried.
