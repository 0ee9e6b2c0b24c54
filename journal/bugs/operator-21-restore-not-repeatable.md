# operator-21: an interrupted `restore` could not always be run again

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

Killed while it read every key, `restore` refused to run again: "the destination is not empty".

## Cause

The only sign of an unfinished restore went with the last rename, before the check.

## Fix

A file `restoring` is made first, and renamed to `restored` last. By then it holds the checksums of the backup and of the directory, so a restore that was
killed even after that finds that nothing is left to do. A directory that a node has changed since is still refused.

## Test

`backups::a_restore_can_be_run_again_whichever_call_it_was_killed_at` kills it at each sync and rename, with `strace`. The audit's script holds.

## Cost

`restore` reads the restored files once more.

**Review.** `check-power-cuts` interrupted 117 restores, and none passed for whole. A restore of very many files could not be run at all: see [review-storage-1](review-storage-1-long-manifest.md).
