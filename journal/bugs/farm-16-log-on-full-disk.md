# FARM-16: A worker exited if its log could not be written

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

With its log on a full disk, a worker exited with "reprise itself has a bug".

## Cause

The logger reported its own failure with `eprintln!`, which panics.

## Fix

That option is off, for workers and coordinators.

## Test

`a_worker_whose_log_is_on_a_full_disk_works` in `reprise/cli/tests/farm`.

## Cost

None.

**Review.** Its script holds again after the review's changes. No other attack was run.
