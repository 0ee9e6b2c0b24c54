# `verify` passed a backup that was damaged on its disk

**Found by** the outside check of the operator's tools, at 38dd6d1f.

**How it showed.** A block of a table was zeroed beneath the file system. `verify` exited with 0, and after a new mount `restore` refused the backup.

**Cause.** Checksums were taken of the page cache.

**Fix.** `checksum` and `sealed::read` drop the file's cache first. The checks of `verify`, `backup`, `restore` and `convert` all go through those two.

**Cost.** Those commands read from the device what they have just written. Not measured.

**Test.** `a_backup_is_verified_as_its_device_holds_it`, in `chainkv/fuzz/tests/hostile/backups.rs`.
