# review-341: an uncommitted entry keeps its disk out of a recovery whose START is lost

This wait was later [given a name and a remedy](../waits-for-a-person.md). It is what is left of [the lost START](review-lost-start-splits-the-nodes.md).

## How it showed
Found by the reviewer of that fix. Two absent nodes hold a write that never committed. The other three are recovered, and two of them enter the new lineage before the head loses its disk and the START.
All five run, and no chain forms. `status` reports different histories. Nothing is lost, and an operator who recovers one side ends the wait.

## Cause
A disk that holds more than a recovery kept gives that up only for disks that show that the recovery served. None does.

## Fix
None was built, since both choices are unsafe. The same disks are left if that write was acknowledged and the three named disks had been rolled back, so the absent nodes must not drop it by themselves.
They are also left if the recovery served and its disks were then wiped or rolled back, so the old lineage must not simply go on.

## Test
`a_write_that_never_committed_does_not_keep_its_disks_from_a_recovery_whose_start_is_lost` in `chainkv/fuzz/tests/schedules/lineages.rs` is expected to fail.

## Cost
None; the store is unchanged.
