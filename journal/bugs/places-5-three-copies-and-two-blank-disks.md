# Three copied and two blank disks formed a second chain

Found by the outside check of the change to quorums.

## How it showed
Three nodes hung, and copies of their directories started elsewhere. The other two were wiped. A chain formed, the three resumed, and money was spent twice.

## Cause
The cluster counted as moved if every *used* disk had moved, so wiping the others lifted the guard.

## Fix
All five disks must be used, and have moved.

Still open: copies of five hung nodes. They hold the same bytes and hear the same messages as five nodes that were killed and moved, which are promised to need no order.

## Cost
A move of all five in which a disk is lost needs `recover`.

## Test
`three_copies_and_two_empty_disks_are_no_cluster_that_has_moved` in `chainkv/server/tests/processes/machines.rs`, and the known issue after it.
