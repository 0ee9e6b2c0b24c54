# operator-3: a replaced node that resumed gave two chains

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

Node 4 hung and was replaced. It resumed during a partition, and both {0, 1, old 4} and {2, 3, new 4} served. An account of 100 paid 100 twice.

## Cause

Every process that had ever synced a START counted as a voter, so there were six.

## Fix

Each process knows the last two processes of each node that a CONFIRM named, and a proposer [leaves a replaced one out of its count](../../docs/chainkv/protocol.md#replaced-processes-processesrs).
The whole quorum is recorded, and not only the chain's members: a quorum of all five may follow restarts that have emptied the tables, and must then still settle which process stands for a node that it leaves out of the chain.

## Test

`chainkv/fuzz/tests/schedules/replacements.rs` has the audit's schedules, and demands that the other side serves. `random.rs` runs seven machines for five nodes under partitions, pauses and restarts. The audit's script holds, with one side serving.

## Cost

SEALED and CONFIRM grow by up to 190 bytes. A replaced process that resumes does not count towards all five, so if fewer than three voters are left, it must be restarted before service resumes.

**Review.** A review ran 900 random schedules with eight machines, three of them for one node, under pauses, restarts, planned stops and partitions. No count was acknowledged twice or lost.
