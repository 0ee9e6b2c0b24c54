# A backup is refused though its checkpoint fits

Found by the outside check of the store's last fixes. It came with the fix of [a backup that filled its source](backup-fills-its-source.md).

## How it showed
With 10 MB unsaved and 15 MB free on all five disks, `backup` gave up after 21 s, and nothing named the cause. 9fe8da5a backed up in a second. Nothing was lost.

## Cause
A lender wanted room for twice the table. The engine wants twice its write buffer at each write, so the table and one buffer of about 2 MiB.

## Fix
The margin is at most 3 MiB, and a 32nd of the table for its index. For a table of up to 3 MiB it is as it was, so simulated runs with less unsaved data do not change.
A backup that no node completes now says that lack of room may be why.

## Cost
The margin is still a little wide: 10 MB need 13.5 MB free, where 9fe8da5a managed with 12. Keys that share hundreds of their first bytes can make a larger index, and then the checkpoint waits for room, as at 9fe8da5a.

## Test
`a_large_checkpoint_for_a_backup_does_not_need_twice_its_size`, in `chainkv/fuzz/tests/hostile/backups.rs`.
