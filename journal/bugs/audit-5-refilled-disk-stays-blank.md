# audit-5: a disk that had copied everything again still counted as blank (open)

Found by the repeated audit, on 7f09209b.

## How it showed
The store's check broke S23, with seed 2023423281, in one of 85 tries. Node 2 was rolled back, met a full disk, deleted its outdated data and copied a snapshot. Before it had rejoined, node 3 was wiped and node 4 found damage.
Two voters were left beside three blank disks, so the five waited for `recover`. Nothing was lost, and no answer was wrong.

## Cause
The fix of [review-261](review-261-emptied-disks-serve-an-earlier-state.md) makes a disk blank when it gives its data up, until it is next in a chain. That is longer than safety needs.

## Fix
None was built. review-261 stays fixed, since it was a wrong answer, and this is a wait that one order ends.
A disk could count again once it has installed a snapshot that goes further than the log that it deleted, since it is then no worse than the old disk that it was. The mark would have to keep that position.
That changes who may form a quorum, and needs a review and the zoo's proofs.

## Test
`that_disk_counts_again_once_it_holds_more_than_it_deleted` in `chainkv/fuzz/tests/schedules/full_disks.rs`, which is expected to fail.

## Cost
None.
