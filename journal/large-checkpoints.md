# Checkpoints and reads on 3 GiB

At 60,000 operations a second, each node checkpoints some 140,000 keys every 11 seconds, and nearly
each lies on a page of its own. The first design, still to be seen in `9e92466`, held the rate
on five machines, with p99 74 ms over 48 s. On a cold cache one checkpoint took 21 s, and the chain stalled.
[The figures](../docs/chainkv-performance.md) describe the machines and the load. Each step below is
one run, of one to five minutes.

| What we saw | What we did | Then |
|---|---|---|
| Latency peaked at each checkpoint's one sync of 580 MB. Freeing its changes and old log files also ran on the event loop. | Sync every 2 MiB, and free in a job. | p99 27 to 39 ms once warm. |
| The tail read cold pages on its event loop, and checkpoints read theirs one by one. | Jobs fetch the pages first: three beside a checkpoint. | A cold checkpoint took 13 s. |
| The tail grew to 1.29 GB, with a cache of 128 MiB that many threads now filled. | mimalloc in place of glibc's allocator. | 0.31 GB. |
| Cold checkpoints still stopped writes, for up to 1.9 s. | Eight jobs. | 7 s, and no stop. |
| Writes stopped for 1.5 to 4 s soon after a node had rejoined, as the tail. | Members may hold two checkpoints' worth, and a newcomer is not made the tail. | No stop in the 12 rejoins after a short fault. |
| With a small page cache, writes stopped for 11 s at a time. | Write in slices, and fetch only one slice ahead. | **No better.** |
| In those stops the disk did 8,000 reads and 8,000 writes a second, in step. | Commit each slice in redb, not durably. | No stop for 165 s. |

**The wrong guess** was that fetched pages were evicted before use. The equal rates gave the real cause
away. To commit, redb opens every page of the transaction for writing, to compute its checksum. So a
transaction larger than its cache was written, read back one page at a time, and written again. A
commit that is not durable settles a slice while it is still cached. We did not go back to see whether
fetching in step is still needed.

Durable commits of redb's that our page layer ignored would have done the same. We did not build that,
for fear that redb would then reuse pages that our last checkpoint still needs.

## Warming decides nothing

A job could answer a read from a frozen view, but then the lease would be checked in a second place.
Here it only touches the keys, and the read is then handled as if its message had come late. That costs
a second lookup, from the cache, and leaves the argument for linearizability as it was.

At first every read of a large state was warmed. Seed 366 has jobs that take 300 ms, and could not read
its keys back in time. Now reads are warmed only for five seconds after a lookup took 500 µs.

`background_bytes` keeps all this from small states, and so from nine seeds in ten, which would
otherwise pay for thousands of jobs. 1,000 reference seeds passed, and 400 with it always on.

## What is left

With a small cache or uniform keys the tail's disk is the limit: a B-tree pays a page for each key. A
larger cache and larger checkpoints held the rate, at p99 100 ms and 850 MiB, which is too near 1 GiB
to be the default. An engine of sorted runs would write far less. It was
[built later](sorted-runs.md), inside redb.

The simulator then charged no time for a read, and still does not let one file's sync delay another's,
so it could have found none of the rows above. Nor does it run a job's reads in the middle of a handler; the audit
does, with real threads, on odd seeds.
