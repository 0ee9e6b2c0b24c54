# review-23: an upgrade preferred a disk from before an earlier recovery

Found by a review of the fixes that followed the audit.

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

## Logs with no part in common
A recovery names three nodes, so it leaves at most two abandoned disks. Three or more can be there only if somebody has put old disks back, and their logs may begin after the recovered disks' end.
The recovered node then copies a snapshot, and now looks at its summary before installing it. Two things show another history:

- Within one history a node's session ID only rises. A snapshot with a lower one than this node has committed is of another.
- Every member has synced a committed START. If the snapshot's chain names this node, and its log ends in an earlier epoch, this is not the disk that took part.

`an_upgrade_waits_if_abandoned_disks_have_no_log_to_compare` was expected to fail, and passes. `an_upgrade_waits_if_the_best_checkpoint_lacks_a_session` shows the first rule.
The cost is that a disk that was rolled back by more than the retained log must be emptied by an operator before an upgrade goes on. `nodes_that_merely_lag_do_not_make_an_upgrade_wait` makes its lag by such a rollback,
so it now retains the log.

## Logs that nothing can tell apart
Let the abandoned history A part from the recovered one, R. Suppose that in A every node restarted later than R's last index, and that nodes 0 and 1 then left the chain for longer than the log is kept.
Give the upgrade R's disks of nodes 0 and 1, and A's of the other three.

Now take a cluster that was never recovered. It runs as R does, to R's end. Nodes 0 and 1 then run on with the rest, but store nothing more, as when their disks hang and they only pass on their clients' requests.
The gateways register where they did in A, and clients write until the keys are A's. Chains fail and logs are trimmed as in A. A checkpoint of format 1 holds only the keys, the last chain, and each node's latest session,
and it has no record of what was trimmed. So this cluster can end with the same contents on all five disks, and there the three are right, and two nodes merely lag.

Any rule must treat both alike, so the choice is between waiting and going on.

- **With two such disks, the upgrade waits.** A used disk takes a snapshot only if the other four are used and hold one log. That costs an operator's visit if two nodes merely lag beyond the log,
  or if one does and another is blank. Such a cluster was down to three nodes when it was stopped.
- **With one, it goes on, and the node keeps its files as `superseded.*`.** One node that is away for long is ordinary, and should not stop an upgrade. The cost is room for both copies, until an operator
  deletes the old one. A full disk does not delete it.

`an_upgrade_waits_if_the_abandoned_history_went_on_and_then_lost_the_recovered_nodes` was expected to fail, and passes. `a_disk_that_cannot_be_compared_keeps_its_data_wherever_the_node_crashes` reads the kept files by the documented steps.
`nodes_that_were_away_for_longer_than_the_log_reaches_do_not_make_an_upgrade_wait` had two such nodes, with the same kind of disks as the bug. Two tests replace it: one node needs no operator, and two join once they are emptied.
Six upgrades of real processes of 3b9bb35, killed under load, four of them with one node beyond the log, needed no operator and no restart, and lost nothing.

## What remains
A snapshot no longer destroys a used disk's data of format 1. But if one recovered disk stands beside four abandoned ones of that kind, the abandoned history serves, and an operator must fetch the other from `superseded.*`.
A recovery names three nodes, so somebody must have put old disks back in two of them. The only other rule is to wait for every node that lags beyond the log.
The upgrade's first step, that `status` exits with 0, excludes the case. `an_upgrade_waits_if_four_abandoned_disks_went_on_and_then_lost_the_recovered_node` shows it, and is expected to fail.

**Review.** The rules on sessions and members came from it. With those, 120 upgrades of real processes of 3b9bb35, stopped under load after random kills, stops and pauses, needed no operator and lost nothing.
A second review killed real clusters of 3b9bb35 under load, and upgraded them. With one node beyond the log, or one or two wiped, no operator was needed. With two beyond it, or one and a wiped one, the upgrade waited,
and the steps that `status` gave ended the wait. Nothing was lost. Both tests of the kept files fail if the files are not kept.
