# An LSM tree in place of redb

## The problem

In a scale model of 12 TB, redb under our sorted runs wrote 201 bytes at random for each byte set, a cold `GET` took 2.7 reads behind one lock, and a checkpoint of one key
wrote 1.47 GB of allocator state. One file also stops at 16 TiB on ext4.

## Options

| Option | Verdict |
|---|---|
| lsm-tree and fjall 3.1 | They call `std::fs` and read clocks, so the simulator could not own their IO. |
| surrealkv 1.4 | It spawns tasks, and its file system trait is private. |
| slatedb 0.18 | It needs tokio and an object store. |
| coordinode-lsm-tree 7.4 | Pluggable IO, but 340,000 lines. |
| A trial of 565 lines, with tables as extents of one file | 18 to 61 bytes for each byte set. It merged inside the checkpoint, and rewrote its whole manifest each time. |
| A file for each table (chosen) | 1.15 to 1.29 times RocksDB's bytes on uniform keys, and 0.93 to 1.12 on Zipf keys, at three sizes; 1.01 reads. `docs/chainkv/storage.md` has the table. |

The first five rows are from the study that preceded this work. These choices were reasoned, and their alternatives were not built:

- **A manifest that is renamed into place,** with long runs listed in immutable files, and not a log of edits. A log's rotten last record looks like a torn one, and it must be rewritten now and then.
  The price is that one flipped bit in `state` costs a rebuild, where redb's header had two copies.
- **No cache of open files.** The host reserves 256 descriptors, and 12 TB has 38,000 files, so it would nearly always miss.
- **Tables grow as the square root of the data.** A boot still reads a line for each file, so it grows that way too.

## What went wrong, and what found it

The model test, the damage tests, `CrashTest` and 150 reference seeds found no wrong answer and no loss. **The hunt missed the first two bugs below, and was not run on the third.** The hand-written schedules of `chainkv/fuzz` found all three.

1. With one table size for all small stores, a merge rewrote all the data, so a node with room for one copy and a quarter could not be rebuilt (twelve tests). Tables are now at most a 32nd of the data.
2. Committing a merge took the engine from the checkpoints, which cut a congested node from 50 checkpoints a second to 41, too few to catch up in time. A merge now shares the next checkpoint's manifest.
3. My first fix began the next checkpoint as soon as the last had ended. For an instant the node then seemed to have room, so it fetched a chunk that it could not take, measured its copying at zero,
   and was never helped by the head. Room now appears only where entries are applied.

I had guessed that reference seeds would meet back-pressure. None of the 150 reached `checkpoint.waits_for_merge`; `overload::slow_merging_slows_writes_down_and_does_not_stop_them` does.

Those seeds ran before the three fixes, and so did the measurement at 1.16 GB. The fixes changed the bytes written on uniform keys from 8.3 to 7.1 at 11.6 MB, and from 15.2 to 15.1 at 116 MB.
The final build passed 16,888 guided short runs in 400 core-seconds, which reached every probe.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

### Checkpoints and merges

A checkpoint writes one table and a manifest, with four syncs and one more for each 2 MiB. Four such tables are merged into the first level.
Each level's target is `level_ratio` times smaller than the next. One step merges a table with at most twice `level_ratio` tables of the next level.

One merge job runs at a time, beside checkpoints. With twelve unmerged checkpoints, the next one waits. The node then takes a few more writes each time that a merge job ends.
A job that finds the disk full removes what it wrote, and is tried again twice a second. It leaves the last few megabytes to the log.
After any other error the engine changes nothing more, and the process exits.

### Reads

A read asks each run, newest first. It skips the oldest run's filters, which would take most of the cache.
Data, indexes and filters share `cache_bytes`, in shards of 1 MiB whose locks are never held across a disk call. A file is open only while it is being read or written.

`DBSIZE` is exact. The first count looks up every key of the newer runs in the oldest, which after uniform updates reads nearly all the data. Until it ends, the answer is `UNAVAILABLE`.
