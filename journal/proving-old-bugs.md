# Proving old bugs, and what a long hunt on the clean store found

## The problem

Of the 26 saved plans, 21 stood for real bugs, and were only ever run on the fixed store. With a patch written to
undo each fix, only 5 of 18 plans still failed (under 512 lucks each). Three more bugs could not be brought back at all.

The old plans had been shrunk, so each hit its bug by the narrowest of margins, and any change of timing broke it.
Guided search with a narrowed profile found several of the stale bugs again within minutes, but the three of its plans that
were tried under other lucks were just as fragile: they failed under 0 or 1 of 6. Plans written by hand from the bug's
description, with longer faults and a steady load, mostly fail under a third of all lucks or more, and those were kept.
[The list of bugs](bugs/early-bugs.md#bugs-that-have-no-patch) says why seven have no patch.

## A gateway's queue under overload

With one lane and a backlog, the oldest batch never had enough time left. The table gives confirmed writes in 60 s, with
a timeout of 500 ms; a write takes six hops.

| Hop | In order | Oldest with 1.5 times the last request's time left | Oldest with a margin of half the spare time (kept) |
|---|--:|--:|--:|
| 40 ms | 486 | 1,142 | 1,139 |
| 50 ms | 103 | not run | 921 |
| 55 ms | 287 | 992, but some nodes' probing writes never succeeded | 826 |
| 70 ms | 333 | 648, the same | 636, the same under some lucks |

The wide margin left the lane to the client that had just been answered, since only its next batch was new enough.
Sending the newest first, which was [tried earlier](judging-health.md#cold-reads), fails for the same reason. A request that
times out doubles the estimate. Taking its age as the estimate made one outage reorder the whole queue, and a test caught that.

The `slow-links` profile has its short timeouts back. Its search still finds a collapse with `window_entries = 1`, where
the queue is at the head. Serving the newest first there was not built: by reasoning, it would turn slow successes into
unknown outcomes whenever checkpoints fall behind.

## A wait of 4.4 s after one crash

A story's assertion had been waived for crashes, on the guess that a node that boots on a slow disk keeps its clients
waiting. Cutting the boot's syncs changed no seed's longest wait that was compared, and was dropped. The trace showed that the crashed node
was the tail. Gateways resent their reads as soon as the new chain's START had committed, the new tail had not applied
it yet and dropped them, and with `retry_ms = 2000` they timed out. The tail now keeps such reads. In the three worst of
400 seeds the longest wait fell from 4.4 s to between 2.5 and 2.9 s, and the waiver is gone.

## Chain changes with no fault

All four in some 4,700 reference seeds were one checkpoint job from the tail of its distribution, which outlasted a short
`stall_ms`. In a profile with slow jobs, that dropped a member in 7 of 3,000 seeds. A floor of 2 s left 4 of 3,000.
Allowing sixteen times the usual step, up to 3 s, left none in 6,000. One of those dropped a member for a slow disk, which is open.

## The hunt

The default hunt at `c65095b`, for 7.5 core-hours, checked 17,985 seeds and 1.46 million short runs, and two failed. One was
a store that believed heartbeats which newer ones had overtaken. The other was a false alarm of the check of heartbeats.

After the fixes, on the store of `0eecbd9`, 6,034 reference seeds with no fault had no chain change. The default hunt then checked 4,241 seeds
and 389,000 short runs, and found one more false alarm, from the same `buggify!` site.

## After the change of engine

With the LSM tree in place of redb, 88 of 95 plans still proved their bugs. The other seven had relied on what redb cost.
A block now holds dozens of short values, a long value takes one read, and the same data takes less of the disk.
Random variations of timing, load and settings were tried on four of them, and mended none in 45 to 798 runs each.
Six were mended by hand, with their patches unchanged. Each passes under 16 lucks on the clean store.

| Bug | What its plan needed |
|---|---|
| `cold-read-outlasts-its-client`, `long-lookup-taken-for-stall` | Values of 4,000 bytes, so that few share a block. |
| `lookup-has-no-time-limit` | Values of 5,000 bytes, reads of 40 ms, and a calm of 15 s. Its test keeps the old plan, as a regression. |
| `damaged-copy-fills-disk`, `outdated-copy-fills-disk` | Smaller disks, with small tables and few overwrites. A smaller disk alone filled before any fault. |
| `slow-checkpoints-keep-changing-the-chain` | Slow reads, which slow the merges. Slow jobs and slow syncs no longer stalled the chain. |

With reads of 150 to 300 ms, the clean store changed its chain with no fault. In the one run that was traced, the head
took its own disk for far slower than the others, though all were alike. That is open. The profiles stop at 8 ms.

`cold-read-cut-too-little` is unproved. Its code remains, but its eight keys now take about eight reads, and the check of
liveness asks for an answer only if ten fit in the timeout. With slow jobs as well the lookups do time out, but the first
`GET` of each retry travels alone and succeeds. A hunt of 200 core-seconds with the `bad-disks` profile found nothing.
