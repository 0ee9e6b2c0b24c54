# review-23: an upgrade preferred a disk from before an earlier recovery

## How it showed
3b9bb35 had run `recover`, and the upgrade found only one or two disks of the recovered cluster, beside disks from before it with higher epochs.
The abandoned history then served, and the writes that the recovered cluster had acknowledged were gone.

## Cause
The nodes waited only if three used disks had missed the best log's last chain. A node that found its committed entries contradicted gave way by itself.
It also knew only its checkpoint to be committed, so a recovery after that checkpoint was cut off as if it had never served.

## Fix
One used disk that missed the chain is enough to wait, unless three others know that chain. Even then, a node refuses to copy a log that contradicts
its checkpoint, or that lacks a chain of its own that took requests. `status` and `recover` name the nodes, and the operator chooses.

## Test
`an_upgrade_waits_however_few_disks_of_the_recovered_history_are_left` in `chainkv/fuzz/tests/schedules/upgrades.rs` has one or two recovered disks and one to four abandoned ones, with and without checkpoints.
`an_upgrade_sets_aside_a_lesser_log_of_another_history` demanded the bug, with four abandoned disks. Two tests replace it: the upgrade goes on once the lesser log is moved away, and one that returns later is still set aside.

## Cost
An upgrade of a cluster that was not whole waits for an operator in more cases: if a node lags and fewer than three used disks are current, or if a lagging node's log ends in a chain that failed just as it started.

## What remains
A recovery names three nodes, so it leaves at most two abandoned disks, and those cases are all covered. Three or more can be there only if somebody has put old disks back.
If their logs also begin after the recovered disks' end, there is nothing to compare: format 1 keeps no record of trimmed chains, and the same files arise when two nodes are simply away for long.
Any rule must treat both alike, and waiting would stop that ordinary upgrade. The upgrade's first step, that `status` exits with 0, excludes both.
`an_upgrade_waits_if_three_abandoned_disks_have_no_log_to_compare` shows it, and is expected to fail.
