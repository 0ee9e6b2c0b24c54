# review-405: a `DBSIZE` that had been given up could stay unanswered under load

Found by a tester of the store's clients, by reading.

## How it showed
Only in a test of the bookkeeping. In whole clusters on a slow disk, checkpoints were as slow as the jobs beside them, and every count was answered.

## Cause
A count is given up if four of its jobs are outstanding, and a new one waits until none is. But each waiting `DBSIZE` started those jobs again, though they had no count to add to. If each outlasted a checkpoint, one was always outstanding.

## Fix
Once a count has been given up, no job starts until the next count does.
As after review-82, counts still get `UNAVAILABLE` for as long as the disk keeps these jobs two checkpoints behind.

## Test
`a_count_that_was_given_up_begins_again_though_each_job_outlasts_a_checkpoint` in `chainkv/core/src/storage/count.rs`, which fails without the fix.

## Cost
None.

**Review.** On real processes with checkpoints of 16 KiB, 252 counts of a store that grew from 200,000 to 867,200 keys were all answered, each within the bounds of the writes around it. The disk was fast, so that run may never have given a count up. No existing test changed.
