# `recover --keep` said that it kept a backup, and served later data

Found by the outside check of the change to quorums.

## How it showed
A backup was restored for the second time, beside three directories of its first restore. `recover --keep` exited with 0, and their data was served.

## Cause
The restored node followed the first restore's lineage in place. Its log ended at that lineage's fork, which was taken to mean that it had already parted from further logs.

## Fix
The backup always begins a lineage, unless all four peers show that they have no further log. A peer in a descendant lineage counts as further, since the node may yet follow it.

## Cost
A repeated command may use one more of a lineage's eight ancestors.

## Test
`a_backup_is_kept_beside_the_directories_of_its_earlier_restore`, in `chainkv/server/tests/processes/backups.rs`.
