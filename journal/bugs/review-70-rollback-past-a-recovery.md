# review-70: no chain formed after disks were rolled back to before a recovery

Found by CI's random schedule of real processes.

## How it showed
A random schedule of real processes failed in CI (`chainkv-audit --seed 2450469099 --seconds 120`, on a87a8bb). It wiped four disks, ran `recover`, and
later rolled four disks back to a copy from before that. The fifth was intact and all five ran, but no chain formed in 180 s. Nothing was lost.

## Cause
The fix of operator-1. A used disk followed a later lineage only once three disks held it. Here one did. The four could not go on either, since
only all five nodes of one lineage are a quorum when there are no voters.

## Fix
When all five nodes are heard, and each disk is blank, of the later lineage or of one of its ancestors, one disk that shows the later lineage to have served is enough.
On that evidence a node only follows in place, so it never gives data up. A restored disk, or an order to recover the older lineage, prevents it.

A node could follow in place only into a child of its lineage, so the same hang remained after two recoveries. A lineage now records, for each ancestor, how much of its history was kept.

If the recovery dropped writes that the older disks hold, each side has what the other lacks, and an operator still has to choose.

## Test
In `chainkv/fuzz/tests/schedules`: `one_intact_replica_outlasts_a_rollback_to_before_its_recoveries`, and the random
`one_intact_replica_is_enough_however_many_recoveries_the_others_missed`. Both failed without the fix. The second passed 1,020 seeds with it.
The schedule that first showed the bug failed again on a87a8bb, and passed with the fix.

## Cost
Each log batch and heartbeat carries eight more positions, of a few bytes each. Disk format 2 and wire version 7 had not been released, so they keep their numbers.

**Review.** The audit's kills, cuts, wipes and rollbacks, run in one process under load, found [review-80](review-80-rollback-during-a-snapshot.md) and [review-81](review-81-rollback-just-after-a-recovery.md).
A second review ran 3,000 random schedules of recoveries, rollbacks, wipes, planned stops and lost messages. No acknowledged write was lost except to a later recovery.
The cluster waited for an operator only with disks of several lineages, or three blank ones.
