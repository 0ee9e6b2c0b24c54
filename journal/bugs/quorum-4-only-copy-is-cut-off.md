# A node cut off the only copy of a write that a recovery lacked

Found by the outside check of quorums.

## How it showed
`recover` went on from a disk whose last START had never committed. A former member returned with a confirmed transfer, cut it off, and kept no `superseded.*`.

## Cause
A log that ranks below the fork follows in place. But a lower rank does not make it a prefix.

## Fix
A node whose log ends before the fork's epoch sets its files aside before a copy cuts a request off that log.
A snapshot loses the write in the same way, and does not show what it replaces. So the node also sets its files aside before it takes a serving chain's snapshot.

Rejected by argument: refusing to follow in place. Three disks that were merely rolled back would become blank, and leave no quorum.
For that reason a snapshot still replaces such a log while no chain serves. A node that returns before the recovery also still cuts its log, as in any chain change.

## Cost
A node that missed a chain change and a recovery, and needs a snapshot, exits once and keeps `superseded.*` files that may hold nothing new.

## Test
The two tests `a_write_that_a_recovery_lacked_is_set_aside_*`, in `chainkv/sim/tests/schedules/dead_ends.rs`.
