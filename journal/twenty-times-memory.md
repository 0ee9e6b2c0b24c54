# Twenty times as much data as memory

**The goal.** Five nodes, each with twenty times its memory in data, serve 60,000 operations a second with a p99 of 10 ms. It is **missed** on one machine with one disk. Five disks have not been tried.

## Method

    cargo run --release -p acceptance --bin chainkv-at-size -- DIRECTORY --cgroup GROUP --seconds 10 --reads-first

Each node had 46.3 million records of 116 bytes (5.37 GB, in 6.0 GB of files), and a control group of 256 MiB, page cache included. The groups' peaks reached that limit. The load and the `backup` command were not limited.
The machine was an otherwise idle EPYC of 32 cores, and **all five nodes and the backup shared one virtual disk.** `fio` got 96,000 random reads a second from it at a depth of 64, and 69,000 at 16.
Idle, its p99 for a sync was 0.7 to 0.9 ms.

The load is 200 connections that pipeline, with 40% writes, Zipf keys (0.99), and a tenth of the reads uniform. Each run has other hot keys. Latency counts from when an operation was due, and a failure counts as slowest.
Caches start empty, and the first steady phase is left out below. Phases last only about ten seconds, and the keys were loaded in order, so merging had not reached its steady cost.

## Mixed pipelines fill the disk

One run each, with phases of 8 s, and without `--reads-first`:

| Offered a second | Disk reads a second | p50 / p99, ms | A sync's p99, ms |
|--:|--:|--:|--:|
| 12,000 | 12,100 | 3.0 / 7.7 | 1.8 |
| 30,000 | 38,800 | 12.0 / 24.8 | 4.4 |
| 60,000 | 71,800 | 4,661 / 5,788, and rising | 13.2 |

In a longer run, about 54,000 a second were done. A read that follows a write in its pipeline [is logged, so all five nodes look it up](mixed-pipelines.md), and here they do so on one disk.
At 60,000, each of five separate disks would get about as many reads as in the first row. That is reasoned, not measured.

We first suspected merging, the kernel's read-ahead and the allocator. But the disk wrote only 27 MB/s, a read averaged 12 KB, and with purging off the cluster still fell behind. With 1,000 connections and no gathering it did worse.
Nodes other than the tail cannot just skip those reads: an entry stops where its replies grow long, so the state depends on them.

## With each pipeline's reads first

Only the tail then reads. aa1cdfea and c1fd336d ran alternately, three times each, and kept their data from run to run.

| At 60,000 a second | p99, ms | A sync's p99 meanwhile, ms | Failed | Seconds |
|---|--:|--:|--:|--:|
| Steady | 10.3, 39.6, 15.1 | 2.6, 6.5, 4.0 | 15, 0, 0 | 10 |
| The tail is killed, and returns | 1,666; 1,695; 1,676 | 4.1, 6.9, 5.4 | 0.1, 0.2, 0.1% | 12 |
| A node is rebuilt | Failed; p50 is 2,816; 3,398; 4,268 | 32, 28, 32 | 8, 17, 24% | 9.0, 9.4, 8.8 |
| A whole backup, with its check | Failed; p50 is 3,707; 3,609; 4,026 | 28, 30, 34 | 6, 12, 14% | 9.2, 9.5, 10.1 |

The steady p50 was 3.8, 5.1 and 4.0 ms. The kill stopped writes for 1.61 s each time. Every history was linearizable, with 3.4 million operations in each of these three, and no node ran out of memory.

aa1cdfea ran only the steady phases and the kill, since its backup stops a node and its rebuild would take a quarter of an hour. It failed 1%, 31% and 44% of those operations, where c1fd336d failed under 0.1%.
Its steady p99 was 1,975 ms in its best run, and in the other two writes kept stopping before any fault.

**A copy takes all of a disk.** It moved about 600 MB/s, read and written on the disk that also had five logs and the tail's reads. Its window shrinks only once a chunk is 62 ms later than the quickest, and clients fall behind well before that.
The backup began straight after the rebuild, so its row includes that backlog. A copy now [gives way](a-copy-gives-way.md).
