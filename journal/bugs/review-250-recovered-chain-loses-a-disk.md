# review-250: a recovered chain that lost one disk never served again

Found by a hunt of the clean store.

## How it showed
A guided hunt of the clean store at ed49ed1 failed `liveness` in 1 of 128,613 short runs. Three nodes were recovered while the other two were cut off.
Their chain served for 0.4 s, and then one member found its log damaged and started blank. All five ran and heard each other, and no chain formed.

## Cause
The absent nodes held entries that had never committed, so they could not follow the recovery in place. They gave their data up only for three disks of the recovered
history, and two were left. Neither lineage had a quorum. `liveness` had since come to accept that split, and its operator emptied the two directories.

There was a second cause behind it. A node that gave its data up started blank. Two of those and the lost disk made three blank disks, for which the store waits.
So the loss of one disk also stopped the store between their exits and their rejoining.

## Fix
Two disks that show that the recovery served are enough, if all five nodes are heard, none is restored or of another recovery, no order stands in an older lineage, and at most two hold what it dropped.

A used disk that gives its data up stays used, with an empty log in the new lineage. It was in no chain of that lineage, so it has forgotten none, just like one that follows in place.
Its files are kept as before. The simulated operator no longer helps in this case.

The store still waits for an operator if only one recovered disk is left beside disks with other data, since that looks like a stray disk.
A crash between a superseded node's boot and its first batch still leaves it blank.

## Test
`a_recovered_chain_may_lose_a_disk_before_the_absent_nodes_hear_of_it` and `…_have_rejoined` in `chainkv/fuzz/tests/schedules/lineages.rs` both failed without the fix.
`three_disks_that_hold_more_than_a_recovery_kept_do_not_yield_to_two` guards the limit. `zoo/recovered-chain-loses-a-disk` shows it in the simulator.

## Cost
The mark `superseded` may now hold a lineage; an empty one means what it did. While such a node copies the log, `recover` takes it for an old disk, where it refused a blank one with a copy.
That matters only if every disk of the recovered chain is lost meanwhile.

**Review.** Both tests, as they now stand, fail without the fix, and also if only the mark's lineage is taken out. Three disks that had given their data up could serve an empty store: see review-260.

**Since [review-261](review-261-emptied-disks-serve-an-earlier-state.md),** a disk that gives its data up is blank again, so this case waits for one order. The two tests now demand that, under new names.
