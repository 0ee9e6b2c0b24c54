# The intact replica forgot that five had gone on without it, and destroyed the only copy of a write

Found by the outside check of the fixes of quorums, as five-1 and five-1b.

## How it showed
Five nodes went on with an old copy of the only intact directory. The original must then keep its data as `superseded.*`. It cut a confirmed transfer off instead, if it came up during a chain change (10 of 32 runs), or restarted after it had heard from the others (3 of 3).

## Cause
The sign was a heartbeat with a START from an era that the disk had not promised. A SEAL that came first raised the promise and hid the sign. And the promise was durable, while the sign was only in memory.

## Fix
A quorum of five passes through two eras, and each disk syncs its promise of the first before the second is proposed. So a promise that skips an era shows that five went on without this disk, whichever message caused it.
The log notes that when it promises, and again when a boot replays its batches, each of which holds the promise. It trims nothing until its end moves.

A marker file was the other design. It would have to be synced before the promise and removed later, and the batches already hold the fact.

## Why it is safe
The sign changes no vote and no quorum. It only makes a node keep data that it is about to replace. The earlier sign stays.

## What is left, by reading
- A disk that was swapped between the two eras of one chain change skips none, and has only the earlier sign.
- A restart forgets the skip if its batches were trimmed because the disk was full or their file damaged, or after the log's end moved. So it does if they are older than the 16 files that a boot reads first.

## Cost
A rolled-back disk now makes its duplicate in these two cases too.

## Test
`an_intact_replica_that_is_sealed_before_any_heartbeat_keeps_its_write` and the next, in `chainkv/sim/tests/schedules/replacements.rs`.
