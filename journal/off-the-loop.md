# Keeping the event loop off the disk

On five machines with every disk held to 20 operations a second, nodes fell silent, the chain kept changing,
and answers took 11 s. [Timeouts](slow-disks.md) were one cause. This is the other.

## Where the loop waited

Five nodes on one machine each got an ext4 file system on a loop device, with 8 million keys and 60,000
operations a second. The system call of each event loop was sampled every 10 ms, through 20 s of a fault.

| Fault | Where the loops waited | Longest | No write for |
|---|---|--:|--:|
| One file system frozen | Writing the log | 20.1 s | 1.2 s; 2.5 s for the tail |
| 20 operations and 5 MiB a second | Nowhere | | 4.1 s |
| The same, with the engine's file dropped from the page cache | Reading the engine, 42.8 s in all | 6.0 s | **19.7 s** |

The last row is the failure as it was seen. The obvious suspects, the log's write and the directory's sync at a new
segment, played no part in it. The load has only plain `SET`s and reads, so it was the tail, whichever node that was. A job
did fetch a read's pages ahead, but only in the 5 s after a slow lookup, and only while fewer than 64 were running.

## Options

| For lookups | |
|---|---|
| Read only if that will not block | redb takes any failed read for the end of the file's life, and both it and our checksums hold locks across disk calls. Not built. |
| Always warm in a job, then read in the loop | A page can leave the cache in between, and the locks remain. Not built. |
| A second thread for clients and heartbeats | It would take decisions out of what the simulator runs. Not built. |
| **A job looks the keys up, and hands the values over** | Chosen. It also made the guess at when reads are cold unnecessary. |

A simulated job takes up to seconds, which is right for a checkpoint and wrong for one lookup; that had
[twice made reads slow](bugs/early-bugs.md#found-by-the-simulator). So the host got `errand`, which is `spawn` in
production and in simulation takes as long as its disk calls. The log's batches did not become errands. A simulated job
is one event, so its write would never be unsynced for any time, and that is when power cuts find bugs.
They use `write_and_sync`. Log lines got a thread and a bounded queue.

Creating the next segment ahead of time was considered. It would have changed which file may end in a torn batch, so
the batch waits for an errand instead, and recovery is as it was.

## What came of it

The two builds ran side by side, on a machine with three times as many runnable threads as cores. Ten more clients
each sent one command at a time. The new build has the longer timeouts too.

| | Before | After |
|---|--:|--:|
| Cold and throttled: no write for | 19.5 s | 0.6 s |
| The slowest answer | 15.8 s | 4.49 s |
| Chains started | 5 | 0 |
| Throttled only: no write for | 7.7 s | 3.3 s |
| Chains started | 3 | 2 |
| No fault: p99 in two runs | 119 and 76 ms | 147 and 70 ms |
| The tail's CPU in those 32 s | 17.6 and 18.2 s | 14.4 and 16.6 s |
| A checked seed without disk stalls, each build tuned, twice | 529 and 417 ms | 518 and 416 ms |

With 28 million keys, one build after the other, p99 was 15, 28 and 68 ms before and 9, 73 and 60 ms after, and memory peaked at 677
and 690 MiB. The neighbours decided those latencies. Half of the reads still fail on cold, throttled disks, but in time.

The stop of 0.58 s in two clean runs on separate machines did not show here, on devices backed by memory. Whether this
was its cause is not known.

## What it cost, and wrong guesses

**A frozen member is no longer silent**, so it is dropped for stalling the chain, which takes longer: 2.6 s for a middle node
and 3.0 s for the head. For the tail the lease wait came on top, making 3.9 s, and 4.3 s in simulation. So a stuck member now sends a heartbeat as
it leaves, and a proposer takes that for the end of its lease. That gave 2.4 s. The first version wanted the tail to have
promised the proposer's own epoch, and failed whenever the tail had first proposed a higher one to itself.

**A tail that cannot read looked idle** if nobody wrote. Lookups that stand still now count as a stall.

**Entries could pile up behind a lookup.** Before, a blocked loop took none. The first limit counted entries alone, and a
dense profile showed 60 times `checkpoint_bytes` waiting. It now counts bytes too.

At first every simulated stall blocked writes. But a throttled disk did not, as the table shows, and a node that runs on
with unsynced writes is worth testing. So it is a setting, in half of all seeds. With that and the check of heartbeats, the
old store fails 22 of 150 reference seeds.

Two stories in `tests/checks/overload.rs` proved to pass by luck, on the old store too. One demanded that no client hang up,
though some do after two to three seconds and `stall_ms` is two; 4 of 100 seeds failed before and 6 after. It now limits
the wait itself, to 2.75 s. The other demands that a congested chain never change, but members that fill up at different
entries rightly drop the first. Beginning each checkpoint at the very entry that makes it due did not cure that: 11 of 100
seeds failed before, and 14 after. Its own eight seeds pass, and it was left as it is.

**A stuck proposer used to fall silent too**, which let its rivals in. Now it took a member's repeated requests for progress, and held
them off for as long as its disk was stuck. 44,000 reference seeds did not show that, but one of 22,000 with cold caches did. A profile
of long stalls amid reordering then failed 9 of 8,000 seeds, and none of 14,000 after the fix (`e208403`).

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

The log is only appended to, with at most one unsynced batch. A bad batch at the very end is a torn
write and is cut off; a bad batch anywhere else, or a bad page in the engine, is damage, and the
node starts blank. Any disk error ends the process, and a boot trusts no cached page. The format
assumes that a torn write harms only the bytes that it covered.

"At the very end" means that no later batch can be found. No client knows a file's key, so no stored value can pass for
one (`storage/segment_format.rs`). The header is synced before the first batch, so a bad header with anything after it is damage.
A last batch whose checksum holds was written whole, so it is kept even if its marker is wrong. Only the last log file is kept open.
A boot reads the last 16 files, or as many more as reach the checkpoint. An IO task reads the older ones, which only peers need, and removes them if any is damaged.

After a boot, handlers make no disk calls. The host writes and syncs each batch, and
IO tasks create, read and remove the log's files. A command whose keys are not in memory waits for an IO task to look them
up (`storage/lookups.rs`), and for another if a checkpoint ends meanwhile. A lookup keeps only as much of a value as its command needs,
and a few megabytes in all. A read that needs more is answered in parts. An entry gets further rounds of lookups, until a trial run that
changes nothing finds all that it needs in memory. A received snapshot replaces the state in memory at
once; until an IO task has renamed its file, no batch is written, so the node reports and confirms nothing.
