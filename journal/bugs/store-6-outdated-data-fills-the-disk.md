# STORE-6 and protocol-10: a node with outdated data on a disk over half full exited for ever

Found by the audit of 3b9bb35, in its check of the store.

## How it showed
A node was away for longer than the log is kept. On a disk that was 61% full it then exited over 30 times in 30 s, and rejoined only once an operator had emptied its directory.

A first fix had the node leave a mark and exit, if a chain served. A review found two faults in that. One node is cut off until it is outdated, two others die, and the first returns:
it exited, was no voter any more, and no chain formed. And at its second exit it deleted its data, although no chain served.

## Cause
A snapshot is written beside the node's own state, and only damaged files were ever given up for room. Any failed write ended the process, even one that harmed only the unfinished snapshot.
`knows_serving_chain` took a member that had confirmed a chain for one that served in it, if it knew of any earlier chain.

## Fix
A snapshot that does not fit no longer ends the process. If a chain serves, or a frozen quorum waits for this node's copy, the node replaces its state and log with empty ones, and copies again.
If not, it drops the snapshot and waits. Either way it keeps its vote. A chain now serves only once its own START has committed, which is also what `status` reports.
Five members whose disks fill together meet none of that. [The protocol](../../docs/chainkv/protocol.md#catching-up-protocolcatch_up) has the argument.

The mark remains for a process that must exit: a log write can fail for the room that the snapshot took, and even an empty state may not fit. It carries the promise, the lineage and the blank flag over.
The audit proposed the mark for damage. That would report damage where there is none, and leave a blank disk, so two wipes and one full disk would have needed an operator.

A chain of three that needs this node cannot serve before it has made room. So waiting for a serving chain, as the audit proposed, cannot be the only rule.

## Test
`chainkv/fuzz/tests/schedules/full_disks.rs`. The node rejoins with no exit, completes a majority or a forced recovery, and survives a crash at each step of the deletion.
Nothing is deleted without a quorum, for a chain that never starts, or if all five disks fill. Seven of these tests fail without the second fix.
The zoo has `outdated-copy-fills-disk`. The `membership` check fails if an intact replica deletes its data.

Three tests waited for the node's exit, and now wait for the deletion or for 30 s of none. The one that demanded a single exit now demands none, and a new one covers the mark.

## Cost
The snapshot starts again, and twice if the node had to wait. A disk that is full only for a moment, during such a copy, loses its outdated data too.
A log write that meets the full disk in the moment before the snapshot is removed still costs the vote. If even the mark's contents do not fit, the disk becomes blank, which is safe.

**Review.** `chainkv/fuzz/tests/schedules/deletions.rs` aims crashes, wipes, partitions and orders at the deletion. In 2,001 schedules, 1,885 of which reached one, no count was lost or acknowledged twice.
If the node had to exit, and crashes again before its next process has written a batch, its disk becomes blank and forgets its promise, as after a wipe. With two real wipes, that needs `recover`.

**Since [review-261](review-261-emptied-disks-serve-an-earlier-state.md),** the deletion leaves the disk blank, so two wipes and one full disk do need an order.
