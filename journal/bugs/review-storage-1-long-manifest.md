# review-storage-1: a backup of very many log files could not be restored

Found by a review of the fixes that followed the audit.

## How it showed
A backup of a directory with 170,000 log files succeeded, and `restore` called its manifest unreadable. A small `segment_bytes` allows that many, now that they are not all kept open (protocol-5).

## Cause
The manifest was written whatever its size, but only its first 4 MiB were read.

## Fix
It is read whole. So is the file `restored`, which holds two manifests.

## Test
`backups::a_backup_of_very_many_log_files_can_be_restored`, in `chainkv/fuzz/tests/hostile`.

## Cost
None.
