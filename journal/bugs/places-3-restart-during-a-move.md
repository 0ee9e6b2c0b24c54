# One restart while all five moved waited for a person

Found by the outside check of the change to quorums, which had caused it.

## How it showed
All five were moved, and one restarted between CONFIRM and START. Five intact disks reported `blank_disks`.

## Cause
The CONFIRM named the new places, so each disk seemed replaced by itself. And once one disk had logged the START, no longer had all five moved.

## Fix
A disk is not replaced if only its present place was named since its last START. It counts as moving until it has applied a START in the new place, and by then three disks have logged one.

Rejected by argument: counting any moved disk whose new place was named. A CONFIRM that only a copy heard would let that copy replace a third hung voter.

## Cost
One more sync after a move. The new state is a third value of an existing tag, so no message or batch grows.

## Test
`a_cluster_that_has_moved_may_restart_while_it_forms_its_first_chain` in `chainkv/server/tests/processes/machines.rs`, and the test in `quorum.rs`.
`two_disks_that_moved_earlier_do_not_make_three_copies_a_whole_cluster` shows that a move ends.
