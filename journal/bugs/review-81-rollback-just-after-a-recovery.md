# review-81: no chain formed after a rollback just after a recovery

Found by a review of the fixes that followed the audit.

## How it showed
In the schedules that found [review-80](review-80-rollback-during-a-snapshot.md). All five nodes were killed a moment after a recovery had begun to serve, and four disks were rolled back to before it. No chain ever formed. Nothing was lost.

## Cause
The intact replica's log ended with the recovery's START. After a restart nothing showed that this START had committed, so the others would not follow it.

## Fix
That evidence is needed only because the older lineage may have gone on. If all five are heard, and none holds more than the recovery kept, it has not. A node then follows in place, which gives nothing up.

## Test
`one_intact_replica_is_enough_though_its_log_ends_with_the_start_of_its_recovery` in `chainkv/fuzz/tests/schedules/lineages.rs` failed without the fix.

## Cost
None.

**Review.** The random schedules of [review-70](review-70-rollback-past-a-recovery.md)'s second review found nothing.
