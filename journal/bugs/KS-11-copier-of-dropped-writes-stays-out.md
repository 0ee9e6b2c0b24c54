# A node that had applied writes that a recovery dropped stayed out (KS-3 too)

Found by reading [an earlier fix](copier-follows-a-dead-end.md).

## How it showed
The node followed the new lineage with the dropped writes, and never joined. The remedy was to wipe it, which destroyed them. A `recover` that named it never finished.

## Cause
Only a cut of uncommitted entries made a node set its data aside. A log that contradicted committed ones was merely not copied.

## Fix
The node sets its data aside if that log is the recovered lineage's own, or the one that a recovery waits for it to copy.

Not built: having the recovery go on from that node's log. No report says how much a non-member has committed, and the others would have to copy a log of lower rank.

## Cost
The node exits once, so a `recover` that names it must be run again.

## Test
`the_copier_also_gives_its_data_up_if_the_dead_end_is_the_longer_log` and the next, in `chainkv/sim/tests/schedules/dead_ends.rs`.
