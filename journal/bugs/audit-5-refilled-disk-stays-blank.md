# audit-5: a disk that had copied everything again still counted as blank

Found by the repeated audit, on 7f09209b.

## How it showed
The store's check broke S23, with seed 2023423281, in one of 85 tries. Node 2 was rolled back, met a full disk, deleted its outdated data and copied a snapshot. Before it had rejoined, node 3 was wiped and node 4 found damage.
Two voters were left beside three blank disks, so the five waited for `recover`. Nothing was lost, and no answer was wrong.

## Cause
The fix of [review-261](review-261-emptied-disks-serve-an-earlier-state.md) makes a disk blank when it gives its data up, until it is next in a chain. That is longer than safety needs.

## Fix
The process that empties a used disk for room remembers the snapshot that did not fit. Once a checkpoint that far is durable, in the same lineage, it clears the flag.
The disk is then just what it would be if both copies had fitted, so no quorum becomes possible that larger disks would not allow.

It stays blank if the node restarts between the deletion and the end of the copy. Mending that needs a new field on the disk.

## Test
`that_disk_counts_again_once_it_holds_more_than_it_deleted` in `chainkv/sim/tests/schedules/full_disks.rs`. The test after it, with a restart, is expected to fail.
