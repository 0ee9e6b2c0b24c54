# A node cut off the only copy of a write that a recovery lacked

Found by the outside check of quorums.

## How it showed
`recover` went on from a disk whose last START had never committed. A former member returned with a confirmed transfer, cut it off, and kept no `superseded.*`.

## Cause
A log that ranks below the fork follows in place. But a lower rank does not make it a prefix.

## Fix
A lineage's ID says how far before the fork the first START lies that was not known to have committed. A node whose log ends beside those entries, in an earlier epoch, sets its files aside before a copy cuts a request off that log.
A snapshot loses the write in the same way, and does not show what it replaces. So the node also sets its files aside before it takes a serving chain's snapshot.

What failed: doubting every log that ends before the fork's epoch made nodes exit that were merely rolled back.
Having the head wait for its START to commit would make the doubt exact, but changes every chain's start, and a fault test could no longer build its dead end.

Rejected by argument: refusing to follow in place. Three disks that were merely rolled back would become blank, and leave no quorum.

That first fix left two cases: a snapshot while no chain serves, and a node that returns before the recovery. [One rule](../../docs/chainkv/protocol.md#last-copies-protocollast_copiesrs) now covers all, and blank disks too.
A node waits for proof that its entries never committed. If a chain change needs it first, it duplicates its files and runs on, so it keeps its boot ID and a disk that is not blank.

Not chosen: saving only the cut entries, which no scratch cluster can read and which does not help a snapshot; and hard links, which `Disk` lacks.

## Cost
A node that missed a recovery and a chain change since the survivor's last checkpoint, and needs a snapshot, may exit once and keep `superseded.*` files that may hold nothing new.
A duplicate takes as much room as the data, and the chain change waits while it is written: hours for terabytes (not measured). Only a recovery leads to one, and only from a log with a START since its last known commit.

## Test
The last seven in `chainkv/sim/tests/schedules/dead_ends.rs`, and the zoo's `last-copy-is-cut-off`.
