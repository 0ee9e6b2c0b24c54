# A copy gives way to clients

**The problem.** With [twenty times as much data as memory](twenty-times-memory.md) on one disk, a rebuild or a backup made 6 to 24% of operations fail.
A copy's window shrinks once a chunk is 62 ms late. But sixteen chunks take 27 ms on that disk, so it never shrank, and each of a request's many lookups waited behind them.

**The rule.** While a command of one of its own clients has waited for over twice `slow_ms`, a lender starts to read no chunk. In each tick it still lends 8 MiB, and four times the log that it has applied.
The first ends every copy. The second keeps the rule from feeding on the head's, which holds writes to half of a rebuild's rate. No message or format changed.

## Other options, reasoned about and not built

| Option | Why not |
|---|---|
| A stricter limit on a chunk's lateness | Even one chunk at a time keeps a disk busy. |
| A fixed rate, or a fixed share of the time | It slows every copy, also where nobody suffers, and a rate suits only one kind of disk. |
| Giving way to the lender's own lookups | Cold reads are the tail's, and the lender is mostly another node. |

## Measured, in a scale model

The trial at full size was **not** repeated. Here each node had 403 MB in memory-backed files. A preloaded library made every `pread` and `pwrite` of all the processes wait in one queue that carries 250 MB/s.
Other work kept the machine's load at 70 to 160, on 32 cores.

    chainkv-at-size DIRECTORY --memory-mib 128 --ratio 3 --seconds 5 --reads-first --rate 12000 --phases steady,steady,rebuild,steady,backup

Three runs of each, alternately:

| | Operations that failed | p50, ms | p99, ms | Seconds |
|---|--:|--:|--:|--:|
| Rebuild, before | 31, 9.4, 19% | 1,966; 995; 1,684 | Failed | 5.3, 5.7, 6.0 |
| Rebuild, after | 0.33, 0.32, 0.25% | 154, 104, 140 | 1,415; 883; 1,401 | 7.1, 8.3, 8.0 |
| Backup, before | 13, 3.8, 13% | 1,339; 256; 956 | Failed | 6.5, 8.6, 9.3 |
| Backup, after | 0, 0, 0 | 64, 68, 50 | 483, 593, 409 | 7.7, 9.4, 12.6 |

A rebuild's phase begins with a kill, which breaks that node's connections. With no limit on the disk, about as many failed: 261 before and 328 after, against 242 to 318 above.
That one pair of runs took 3.0 and 4.3 s for the rebuild, and 4.7 and 3.8 s for the backup. Every history was linearizable.

## A floor that outruns merges

The floor above ended every copy only if the loan lasted. A loan keeps the files that merges replace, and ends once they take half of the free room. The next loan has other files.
At 12 TB under 24,000 transfers a second, merges write at least 105 MB/s by the model, and the floor was 39 MB/s. So files would be replaced faster than they were copied, and a copy might never end.

A lender now also lends twice what its engine has written in the tick. While a whole copy is made, merges then rewrite at most half as much, and a copy that moves to a later loan has at most half left.
`a_copy_that_gives_way_still_outruns_the_merges` fails without that.

A floor of a quarter of the disk's time was considered. It would not tell a copy that fills a link from one that harms nobody, and it bears no relation to what keeps a copy from ending.

## What remains

- Clients still feel a copy, since it gives way only once they wait. The steady p50 was about 10 ms.
- A lender that has no clients of its own does not give way.
- Clients that wait for any other reason slow a copy too. If they only read, 12 TB then take about four days.
