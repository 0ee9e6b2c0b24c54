# A recovery whose START was lost left the nodes in two lineages for good

Found by a hunt of the clean store.

## How it showed
Once [`liveness` no longer excused splits](review-liveness-excuses-any-split.md), it failed 11 of 2,154 seeds with a crash and an order every second or two. All five nodes ran, and no chain formed.

## Cause
The members of a forced chain enter its lineage when they hear of it, which may be before its START reaches them. If the head then lost that START, no disk held it.
The nodes of the old lineage waited for one that did, though they held nothing that the recovery lacked. Neither side had five nodes.

## Fix
If all five are heard, and none holds more than the recovery kept, one used disk in the new lineage is enough to follow it. Following then changes no node's log, and the next chain needs all five.

Some of those seeds had a different end: every disk was blank, and one held a copy. `recover` refuses that, as documented, so the check now lets such a store wait.

## Test
`a_recovery_whose_start_is_on_no_disk_needs_no_second_order` in `chainkv/fuzz/tests/schedules/lineages.rs`, and `zoo/lost-start-splits-nodes`.

## Cost
None.

**Review.** In 1,501 random schedules with a lost START (`schedules/random.rs`), no disk gave up its data and no count was lost. The old lineage had gone on in about half of them.
A disk with an entry beyond the fork stays out even if that entry never committed, so an operator must then empty one side.
