# Several keys to a page

On 28 million keys, p99 was 41, 37 and 222 ms against a limit of 50, and seconds with a small page
cache or uniform keys. Writes stopped whenever a checkpoint took longer than the 11 seconds in which
the next one fills. [Earlier work](large-checkpoints.md) had made the same IO go faster. This makes less of it.

## The bottleneck

The machine was too busy to time anything, so we counted. The engine alone was given 28 million keys
in a file in memory, and then checkpoints of 262,144 writes of 100 bytes, with the default cache.

| For each checkpoint | Keys | Pages read | Pages written | CPU | File |
|---|--:|--:|--:|--:|--:|
| Zipf, straight into the tree | 127,000 | 142,000 | 144,000 | 1.6 to 1.9 s | 6,428 MiB |
| Zipf, through runs | 127,000 | 42,000 to 44,000 | 42,000 to 45,000 | 0.7 s | 3,970 MiB |
| Uniform, straight into the tree | 261,000 | 250,000 | 251,000 | 3.0 to 3.2 s | 6,366 MiB |
| Uniform, through runs | 261,000 | 51,000 to 55,000 | 52,000 to 56,000 | 1.1 to 1.3 s | 4,276 MiB |

The rows with runs are from the 21st checkpoint on, to the 100th and the 70th. The first ten cost half
to three quarters of that, since the sweep gets up to speed gradually. **So a run of under five minutes flatters the design.**

The tree has some 850,000 leaves, and a checkpoint met nearly each of its pages for a single key.
Only waiting longer puts more keys on a page, and memory has no room for that.

## Options

Only the last was built.

- **Larger checkpoints.** Half as large again held the rate with a small cache, but at 850 MiB.
- **An engine of sorted runs in place of redb.** The ones that exist use threads and clocks, or have no
  pluggable IO. Our own would need files, a manifest, checksums and crash safety, all over again.
- **Sorted runs inside redb.** A checkpoint's changes become a table of their own, and each checkpoint
  sweeps a thirty-second of the keys out of all such tables and into the tree. Atomicity, views and
  checksums stay as they were. It took some 350 lines.

The price is a Bloom filter to ask for each of up to about 32 runs, at two bytes a waiting key, and a merge
when scanning. Keys beyond all others skip the runs, so a snapshot is still written once. States below
`background_bytes` do without, and so nine seeds in ten cost what they did. The engine's tests of crashes and damage
run both ways, and 400 seeds passed with runs always on.

The gain is bounded by those 32 runs. A file of much more than 30 GB is back at a page for each key.

## Syncs under redb's locks

We expected the sweep's pages to lie side by side, and the kernel to merge them. Of 43,000 pages, some
41,000 were a write of their own: redb gives them up in no useful order, and we synced every 2 MiB.

Reading redb to see why showed something worse. It writes while it holds one of 131 locks that
readers also take, so our sync ran under that lock, and the tail's event loop soon met it. And a reader
that finds the cache full writes pages itself, so the event loop could be the one to sync.

Pages now wait in a sorted map, and only the checkpoint's job writes and syncs them, outside redb. That
costs 30 to 70 MiB. **The merging was mostly a wrong guess.** It gave 17,000 writes for uniform keys, but
with Zipf's it decayed from 21,000 to 34,000 as the free space broke up.

## Under load

With a quarter of the keys and five nodes on one disk, p99 went from between 2.1 and 5.2 s to between 13 and
17 ms ([the figures](../docs/chainkv-performance.md#with-sorted-runs)). We did not time the two changes apart.

Two things got worse, and were mended after that measurement.

- Neighbouring pages went out in one `write`, and each node dirtied 4.4 GB of page cache, nearly the 4.7 of
  before. Page by page it is 1.45 GB, in a run on a busier machine. We take it that the kernel caches a long
  write as one piece, and counts all of it when a page changes.
- A preload peaked at 420 to 475 MiB, where it had at 245. Telling mimalloc to purge at once gave 300, so
  most was not in use: what a job allocates stays with its thread for as long as that is idle. A thread now
  ends after a job of 2 ms, which gave 245 again. At full size it did less: 590 to 715 MiB, from 620 to 770.

## Reads that take time

None of this could show in a seed, since simulated reads were instant. A drive now has a page cache of
`page_cache_bytes`, and a read that misses it takes `read_latency_us`, in a handler or a job. Three
seeds in ten have that. A fixed chance of a miss would have been simpler, but then fetching
ahead could not help, and a restart would be no colder than any other time.

Over 500 seeds run side by side, the median did 32,100 operations with it and without, at 420 and 416 ms
a checked seed. 1,500 seeds passed with slow reads and small caches in all of them.

It found a fault at once, in a story of slow checkpoints. One lookup of half a millisecond sent all
reads through jobs for five seconds, though a job there took 200 ms, and keys could not be read back
in time. Now warming stops when even the quickest job takes four times as long as the slowest lookup.
