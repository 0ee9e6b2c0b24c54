# The only copy of a write could not be read, since its disk was blank

Found by the outside check of the store's remedies.

## How it showed
A node that was being rebuilt held the last copy of a write, and set it aside after a recovery. In a scratch cluster, `recover` and `backup --salvage` both refused those files.

## Cause
They keep the blank flag, and no tool could override it.

## Fix
If all five disks are blank, `recover --keep NODE` takes that node's copy for a restored disk. `status` and a plain `recover` name that remedy.

Also tried: letting `backup --salvage` take a blank disk. That gave the write back, but copied all data twice.

## Why it is safe
A node copies a log in order, and installs a snapshot whole. So a blank disk holds a whole earlier state, and the command warns that it may lack writes.

| Attack | Result |
|---|---|
| A used disk is present, or a node is absent | The command refuses, and so does the node. |
| The command is cut short | The disk is marked as restored before it stops being blank, so it counts for no quorum of five. |
| The node has only a part of a snapshot | It is refused. |
| The order arrives late | It names one process. |

## Cost
None.

## Test
`a_write_that_only_a_blank_disk_has_copied_can_be_kept`, in `chainkv/server/tests/processes/machines.rs`.
