# review-protocol-2: copies of a START that never committed superseded a live lineage

Found by a review of the fixes that followed the audit.

## How it showed

The head of a forced recovery synced its START and died. A spare took its place, so all five went on in the old lineage, and acknowledged a write that two nodes missed.
The first machine came back beside those two, and they copied its START. The nodes that held the write then set their data aside.

## Cause

The first fix for operator-1 took three disks with a descendant's START as proof that the old lineage was over. But a START can be copied long after its chain has failed.

## Fix

Each of the three must also show that the START committed: it knows the chain's route, or holds a later entry. The head of a recovery logs nothing more until its START has committed.

## Test

`lineages::copies_of_a_start_that_never_committed_do_not_supersede_the_old_lineage` in `chainkv/fuzz/tests/schedules`.

## Cost

In that schedule the two lineages now wait for an operator. So do absent nodes with later data, if the recovered chain went down before it had logged anything after its START.
