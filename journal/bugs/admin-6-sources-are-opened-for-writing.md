# admin-6: commands that only read a folder need to write it, and lock each other out (also admin-7)

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
`backup --salvage`, `inspect` and `convert` failed on a read-only disk. `verify` failed while another command read the backup.

## Cause
Each took the exclusive lock, and only some went on to open files for reading.

## Fix
`Directory::lock_to_read` does both with a shared lock, and every source is opened by one function.

## Test
`commands_that_only_read_a_folder_share_it`. The read-only mount was tried by its script.

## Cost, and what is left
`--since` needed [another fix](backup-needs-a-writable-earlier-one.md).
