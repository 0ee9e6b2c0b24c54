# Absent machines undid a restore

Found by the outside check of the store's remedies.

## How it showed
A backup of lineage L0 was restored after the cluster had gone on in L1. The restore began L2, and confirmed a transfer. One of its machines lost its disk, and the four old ones returned. L1 served, and the money was spent again.

## Cause
[The earlier fix](quorum-1-absent-disks-undo-a-recovery.md) listed the lineages that had ended, which were only L2's ancestors.

## Fix
A machine notes the lineage in which it last served, in `node.toml.served`. It completes a quorum of five only in that one or a descendant.

Adding to the list would not do: a new machine never hears of L1. The note has a file of its own so that no format changes.

## Why it is safe
Every member notes its lineage when it syncs its first START there. A lineage that descends from that one holds its writes, or was begun by an order that gave them up. So five that include such a machine drop none of them unasked. The rule only refuses quorums.

| Attack | Result |
|---|---|
| A sibling that `recover --keep` gave up, or a cluster that was founded again | Neither is a descendant, so it waits. |
| A process serves, and then follows another lineage | The note in memory is current, unlike the one read at boot. |
| Three voters of the old lineage still run | They serve, as the protocol's page says. |
| All five old machines return, and none served in the new lineage | Still open: nothing tells it from a power cut. |

## Cost
Two more syncs when a machine first serves in a lineage. A machine that missed a restore and was then emptied looks just like the one above, so it needs three voters or an order to rejoin. So does an emptied one that missed over eight recoveries.

## Test
`absent_machines_do_not_undo_the_restore_of_a_backup_from_before_their_recovery`, in `chainkv/server/tests/processes/machines.rs`.
