# protocol-12: on a slow disk, a read's lookup outlasted its client again and again

Found by the audit of 3b9bb35, in its review of the protocol.

## How it showed
With no fault, disk reads of 20 ms and some long values, keys could not be read back by the deadline.

## Cause
A lookup's size began at 512 keys, and fell only when one ended, long after its retries had begun with the same size. It counted keys, though a long value takes many reads.

## Fix
The size is in pages, and the task stops once it has read that many; the read is then answered in part. It begins at 64, and halves at each tick at which a lookup is overdue.
An IO task has no clock, so the limit is on its work and not on its time.

## Test
The zoo's `lookup-has-no-time-limit`, whose plan is the audit's, and `keys_can_be_read_back_from_slow_disks` in `chainkv/sim/tests/checks/overload.rs`.

## Cost
A process's first long reads from the disk take up to three more round trips, while the size doubles. One command is never split, so an `MGET` that is too long for the disk still times out.

**Review.** On real processes with a cache of 64 KiB, pipelines of 300 reads of short and long values ran while nodes were paused and killed. All 73,807 values that came back were right.
The disk was fast. By reading, a lookup always fetches its first command's keys, so a limit of zero pages still makes progress.
