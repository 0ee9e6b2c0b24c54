# Six plans that failed on the clean store, most of them around spares

Guided hunts found them. Each is in `chainkv/sim/regressions` under the name below. The counts are of its own luck and 16 others, before [the roll](../the-roll.md). None fails under those now.

## `replaced-machine-returns` (13 of 17)
The store lost an acknowledged write. A spare replaced the tail, and became the only intact replica. The disks that knew of the spare were wiped or rolled back, and the old machine completed five.
Seats outlast those disks, so the five now wait.

## `blank-spare-reports-no-wait`, `no-whole-chain`, `no-whole-chain-again` (1 of 17 each) and `no-chain-forms` (17 of 17)
These have one cause. Each node judged the wait by its own table of places, which it learned only in a chain change. A blank spare had none, saw a quorum, and said `none`. It did not propose, and so never learned better, because it lagged behind a log that it could not copy.
In `no-chain-forms`, the nodes had different tables and named different waits. The simulated operator acts only on a wait that all five name.

Nodes with under three voters now put their seats and their tables of processes in their heartbeats. So all five give the same inputs to the same rule, and `wait` is that rule's refusal.
Two of the plans now need no operator at all, since the last chain did not have the replaced machine.

## `erased-at-boot` (6 of 17)
The simulated operator was wrong. It chose the lineage of the intact replica, and then named the first used disk of that lineage. A rollback had returned that disk to the middle of a restore, so it held a backup.
`recover --keep` with a backup warns that any further log is given up, and the intact replica set its data aside as ordered. The operator now names a disk that is no backup, if the lineage has one. No check changed.
