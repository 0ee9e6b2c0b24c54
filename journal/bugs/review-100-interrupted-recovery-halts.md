# review-100: an interrupted recovery halted the store, though nothing was in doubt

Found by a hunt of the clean store.

## How it showed
A hunt with forced recovery ended with four nodes in a new lineage, whose START had not committed when they restarted. The fifth had nothing that they lacked, but never followed.
All five were up, and none served until a second `recover`. `liveness` had been made to excuse that.

## Cause
A used disk followed a descendant only if some peer showed that its START had committed. That proof is needed to give data up, but not to follow with a log that the descendant has kept.

## Fix
One copy of the START is enough to follow in place, if all five are heard, none holds more than the descendant kept, no disk is restored and no order stands in the older lineage.
That rule (`80be4a44`) was made for rolled-back disks, and covers this case too.

A node whose log goes beyond the fork still waits for an operator. It may hold acknowledged writes, and nobody can tell whether the old lineage went on. So do nodes in the lineages of two rival orders.
`liveness` cannot tell these cases from the fixed one, and still excuses a split after an interrupted recovery.

## Test
`an_interrupted_recovery_that_dropped_nothing_needs_no_second_order` in `chainkv/fuzz/tests/schedules/lineages.rs`, which failed without the fix. The test after it covers the node that must wait.

## Cost
None measured.
