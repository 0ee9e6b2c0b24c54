# review-80: a disk rolled back to the middle of a snapshot gave its data up

Found by a review of the fixes that followed the audit.

## How it showed
A review ran the faults of `chainkv-audit` in one process, under load. In 7 of 400 schedules, a node that was rolled back to before a recovery exited and set its data aside,
although the recovery had kept all of it. Nothing was lost, but the audit counts such an exit as a failure, so CI could fail at random.

## Cause
A node with any part of a snapshot never followed another lineage in place. It has one if its disk was copied while it caught up, or if it has begun to copy from another old disk since its boot.
With three such disks, the one intact replica could never gain the three witnesses that make a node give its data up.

## Fix
If neither its log nor the snapshot passes what the other lineage has kept, the node discards the snapshot and then follows in place.

## Test
In `chainkv/fuzz/tests/schedules`: `disks_that_were_copying_a_snapshot_follow_the_intact_replica_in_place`, which failed without the fix, and the random schedules of `nemesis.rs`, of which 2,501 passed with this fix and that of review-81.

## Cost
None.

**Review.** The random schedules of [review-70](review-70-rollback-past-a-recovery.md)'s second review found nothing.
