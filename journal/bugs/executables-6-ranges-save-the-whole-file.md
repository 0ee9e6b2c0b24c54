# executables-6: `msync` and `O_DSYNC` saved the whole file

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A store that synced another page than the one with its data passed every seed.

## Cause

The simulated disk could sync only whole files.

## Fix

`File::part` gives a handle whose sync covers some pages and the length. The inode splits its unsynced writes at those pages, and settles only the pieces inside.

## Test

`msync_and_o_dsync_save_no_other_page` in `reprise/cli/tests/executables/saved_data.rs`, and `a_sync_of_one_page_saves_all_of_that_page_and_changes_no_read` in `reprise/sim/src/disk/tree_tests.rs`.

## Cost

A sync of a range copies the file's unsynced writes if some lie outside it. That was not timed.

**Review.** Logs saved by `O_SYNC`, `O_DSYNC`, `RWF_DSYNC`, a synced write to the page of an unsynced one, or `msync` after a growth or a `pwrite`
lost nothing in 40 seeds each of power losses. One that used `MS_ASYNC` was found.
