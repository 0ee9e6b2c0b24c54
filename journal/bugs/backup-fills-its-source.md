# A backup left its source waiting for room

Found by the outside check of the operator's tools.

## How it showed
A node with little free space lent to a backup, and stayed in `full_disk` after the backup had gone.

## Cause
A backup needs a checkpoint that reaches its read, so the lender began one early. A checkpoint that does not fit is tried again for ever.

## Fix
A node begins one for a backup only if the table fits with a margin, since the engine leaves as much to the log as it writes at once. The first margin was [too wide](notes-1-backup-is-refused-though-it-fits.md). Otherwise it stays silent, and the backup goes on to the next lender.

Not chosen: giving up a checkpoint that has begun. Counts and lookups rely on its frozen changes.

## Cost
A pass over the unsaved keys when a backup asks. A node may decline though the table would just have fitted, but only with far less free space than the manual asks for.
The room is measured once a second, so a disk that fills just then can still leave the checkpoint waiting.

## Test
`a_node_makes_no_checkpoint_for_a_backup_until_that_fits`, in `chainkv/fuzz/tests/hostile/backups.rs`.
