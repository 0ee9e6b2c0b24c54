# review-protocol-1: a disk from before an old recovery replaced the upgraded cluster

Found by a review of the fixes that followed the audit.

## How it showed

This is operator-1 for directories that 3b9bb35 wrote. That program ran `recover`, and the cluster was upgraded and acknowledged writes. Two disks from before the recovery then returned, with higher epochs.
With real processes, the cluster stopped serving, and after a restart the acknowledged write was gone.

## Cause

All disks of format 1 have one lineage, and the upgraded cluster stayed in it.

## Fix

No chain serves in that lineage: the first one after the upgrade [begins another](../../docs/chainkv/protocol.md#disks-of-format-1-protocolformat_1rs).
Such a disk may also be there at the upgrade itself. If it would win, the nodes wait for an operator, since a rollback of the others looks the same. [review-23](review-23-few-recovered-disks.md) extends that.

## Test

`chainkv/fuzz/tests/schedules/upgrades.rs`, on two histories that 3b9bb35 wrote. One of its tests kills nodes at random while the first chain starts, and allows no operator.

## Cost

The first chain has all five nodes, so it waits for any that has data to copy. `backup` refuses a directory that has missed the upgrade, as of another lineage.
If three or more disks go back to format 1 after the upgrade, the cluster waits for an operator. So it can if the old cluster stopped
with a START on only one or two disks, and the others have been sealed again since.
