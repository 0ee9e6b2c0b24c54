# One sync and one round trip for a pipeline

**The problem.** With connections that pipeline reads and writes together, 355af21 served 39,000 to 46,000 operations a second on five
machines, using under one core each. Our load generator had hidden this by giving reads and writes separate connections. There were two
causes. A connection waited for a round trip at every change between reading and writing, which at 40% writes is every second
command. And each write waited for five syncs, one after another.

## Syncs

Members now forward an entry while they sync it, and a SYNCED message follows down the chain (`da288a0`). The
[safety argument](../docs/chainkv-protocol.md) needed little change, because it never relied on the order of the syncs.

Each member could have reported to the tail directly. That takes as many messages and is no quicker, since the entry itself needs four hops
to reach the tail. Passing the report down the chain lets one message cover several members.

## Pipelines

Only the last option was built, since the others break the promise of order or fail reads needlessly.

| Option | Verdict |
|---|---|
| Send a pipeline's reads and writes side by side, when their keys differ | Wrong. With `SET x; GET y` on one connection and `SET y; GET x` on another, both reads could miss both writes. |
| Log the pipeline, but have only the tail evaluate its reads | After a lost reply or a change of tail, nobody can evaluate the reads at their place among the writes. They would have to fail. |
| **Log the reads with the writes, and have every replica evaluate them** | The session table already keeps replies for a retry. |

Reads before a pipeline's first write still go to the tail. Replies in the log must be bounded, so an entry stops at a read once
its replies are long, at the same place on every replica, and the gateway submits the rest again.

Together the two changes raised saturation to between 137,000 and 230,000 a second
([figures](../docs/chainkv-performance.md#with-connections-that-mix-reads-and-writes)). They were not timed apart.

## What it costs

- **Every member now does most cold reads,** where only the tail did. Lookups for entries are therefore shared among parallel IO tasks (`55c2ea7`).
  With a page cache of a third of the data the rate holds, but p99 is 86 to 163 ms.
- **A disk with slow reads now holds up writes,** and we had not foreseen that. With one disk held to 200 operations a second, the cluster did almost nothing for 25 s, though it
  coped with 50, 20 and 10. The node was waiting for lookups, so it took no entries, and its few syncs took 1 ms each. Health now also
  compares the members' lookup times (`6c12ccd`). The simulator cannot slow one node's reads, so a row in health's table of incidents guards this, and no plan does.
- **A reference seed sends 10% more messages,** and does 20% fewer syncs. With transfer IDs, which came at the same time, it took 517 ms of CPU
  where it had taken 455 (200 seeds each, on a busy machine).

## A wrong guess

The first run, of two minutes, had a p99 of 24 ms, and we took the aim of 50 ms for met. The same machines then gave 69, 83 and 103 ms, while one of them lost over
a core to its neighbours. Taking turns between the two builds did not tell them apart, because each restart emptied the caches. On other machines a later build gave 46, 31 and 25 ms.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

In a pipeline, reads that follow a write go through the log with it, so the pipeline costs one write's
latency. Such reads assume nothing about clocks. A read of over eight keys, or one under `LEASE`, waits for
the write instead, and then goes to the tail.
