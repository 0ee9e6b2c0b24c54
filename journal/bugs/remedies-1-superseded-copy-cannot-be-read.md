# The only copy of a write could not be read, since its disk was blank

Found by the outside check of the store's remedies.

## How it showed
A node that was being rebuilt held the last copy of a write, and set it aside after a recovery. In a scratch cluster, `recover` and `backup --salvage` both refused those files.

## Cause
They keep the blank flag, and no tool could override it.

## Fix
`backup --salvage` takes a blank disk that has data, and its restore is not blank. `recover` names that remedy.

## Why it is safe
A node copies a log in order, and installs a snapshot whole. So a blank disk holds an earlier state, which is all that a salvaged backup promises. The operator must say `--salvage` twice, and a restored disk counts for no quorum of five.
A disk with nothing, or only a part of a snapshot, is still refused. Letting `recover` take blank disks would have made an earlier state the default.

## Cost
None.

## Test
`a_write_that_only_a_blank_disk_has_copied_can_be_salvaged`, in `chainkv/server/tests/processes/machines.rs`.
