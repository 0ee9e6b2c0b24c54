# executables-7: on a full disk, `write` changed the file and returned -1

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

Redis with `appendfsync everysec` corrupted its log under `disk_full`: it rightly wrote again what it had been told was not written.

## Cause

`File::write` stores what fits and then fails, as `write_all` would, and that was passed on as the result of one system call.

## Fix

`File::write_some` returns the short count, and fails only if it stored nothing.

## Test

`a_write_to_a_full_disk_counts_what_it_stored` in `reprise/cli/tests/executables/saved_data.rs`, and `on_a_full_disk_a_write_says_how_much_it_stored` in `reprise/sim/src/disk/tree_tests.rs`.

## Cost

None.

**Review.** Seven correct logs passed 40 seeds each with full disks, crashes and power losses together.
