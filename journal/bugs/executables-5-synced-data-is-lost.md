# executables-5: a power loss took data that Linux had saved

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

Correct stores got `stale read` after a sync through a hard link, a copy into an `O_DSYNC` file, an `msync` over two mappings, or an `fsync` that
followed a failed one on another descriptor.

## Cause

A file's sync did not cover its links. `sendfile` and `copy_file_range` never synced. `msync` looked only at its first address. A failure was told to one caller.

## Fix

A sync covers every link and its directories. Copies sync as writes do. `msync` syncs each mapping in its range. Each open file is told once of a
failure (`io/syncs.rs`), also of one in `sync`, which now goes on to the other files.

## Test

`a_sync_that_keeps_a_files_name_keeps_its_hard_links_too` in `reprise/sim/src/disk/tree_tests.rs`, and three tests in `reprise/cli/tests/executables/saved_data.rs`.

## Cost

Trace hashes of executables change.

**Review.** A failure that nobody had been told of, because the syncing child was killed, was not reported to a file opened later, as Linux does. A
correct store got `stale read` in 3 of 30 seeds. Fixed; test: `a_failed_sync_of_which_nobody_was_told_is_reported_to_a_file_that_is_opened_later`.
