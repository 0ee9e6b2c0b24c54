# Builds and corpora as chunks

## Problem

Builds lay whole in PostgreSQL, were written under the farm's lock, and were refused over 64 MiB. Every worker fetched all of each. A lease carried a few plans of the corpus, so at 1,000 cores a search had 51 of 4,096 after a minute.

## Builds

FastCDC cuts them, zstd packs each chunk, and `object_store` keeps it in a folder or a bucket. Three builds of chainkv, 61 MB each, gave these new megabytes. One zstd stream is 12.5 MB.

| Usual chunk | The first | A second, which differs in over half of its chunks | A third |
|---|--:|--:|--:|
| 32 KiB | 14.8 | 9.6 | 0.23 |
| 64 KiB | 14.1 | 9.7 | 0.35 |
| 128 KiB | 13.8 | 10.1 | 0.57 |
| **256 KiB** | 13.5 | 10.4 | 1.05 |

**Wrong guess.** I expected every edit to cost a megabyte. Some builds differ all through, probably because code moves and debug information holds its addresses, and smaller chunks do not help. They only cost requests.
Fetching debug information on demand would help, and was not built.

A build of 2.04 GB, half of it random, went through SeaweedFS on loopback on a very busy machine. The first hunt took 207 s. After four bytes were changed, the worker fetched 269 KB and the hunt took 28 s.
The coordinator's memory peaked at 302 MB, the worker's at 74 MB, and that of `report` at 38 MB. The hunt's was 2 GB, from reading the whole file for the sources at its end; it now reads only that end.
A crash's backtrace still reads the whole executable.

| Question | Options | Choice |
|---|---|---|
| No store is named | Refuse to start; a folder of the coordinator's own; the database | The database. A folder that is not shared would lose builds, and existing farms must go on. |
| Deleting against uploading | A coordinator that freezes before deleting `HASH` could later delete a new upload of it | An object's name has its row's random ID too. Its row is written first, so that a crash leaks no object. |
| An empty mount point, or the wrong bucket | It would take uploads, and call old chunks lost | Nothing is written, or called lost, unless the farm's mark is there. |
| A lost chunk | A flag for the next upload | Every upload reads the whole build back, and asks for what is lacking. No state, and about a read of the build. |
| Old builds | Cut them in the upgrade's transaction, for hours | The table is renamed. Each is cut when it is asked for, or in the background. |
| Credentials | The library's default asks the machine's metadata address | Keys must be in the environment. |

## Corpora

A worker fetches a corpus once into a file in memory, which its executors read. Additions pass between coordinators through a table that keeps a minute of them, and reach workers in their replies.

- **Polling for additions** would double requests and connections, so they ride on the exchange.
- **They are limited,** to about 3,000 entries for all workers together in each round of each coordinator. At 12,000, 2,000 stand-ins were sent 40 MB a second. At 3,000, 10,000 are sent 13 MB.
- **With the whole corpus on every core, each would replay all of it** on a new build, for a core-minute. Spreading each replay's result would take a corpus's worth of news for each build.
  Instead the core that gets a campaign's `n`th open lease replays one plan in `n`. The first covers all, and 1,000 together make about seven replays of each.
- **Executors do not write to the worker's copy.** Its cores hear of one another's plans through the farm, like everyone else's.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

Both are cut into **chunks** of about 256 KiB, named by their hashes. Users upload, and workers fetch, only the chunks that the other side lacks.
A build is on record only once each of its chunks has been synced and read back, and no chunk is deleted while a build has it. Uploading a build again mends any that the store has lost.
While the store is away, results are still recorded, but no new build arrives or reaches a worker.

A worker fetches each corpus once, for all its cores. The best additions then reach it with each reply. The cores of a campaign divide the replaying of old plans among them.

A restored database deletes nothing from the store until it has had as many campaigns as the one that it replaces, whose findings may need those chunks.
