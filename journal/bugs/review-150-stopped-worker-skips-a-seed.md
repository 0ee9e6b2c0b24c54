# review-150: A hunt with a limit passed when a worker was stopped during a failing seed

Found by a review of the fixes that followed the audit.

## How it showed

A seed that takes four seconds and fails was under way when a hunt's `--seconds 2` ran out. SIGTERM then went to all of the worker's processes, as a scheduler sends it.
The hunt checked the seeds below that one, and exited with 0.

## Cause

An executor hands over passes only now and then. When it dies, its worker names the first seed without a result as the one under way, and that may be an earlier one.
Only that seed was run again after the limit. FARM-5's fix covered all the seeds of a lease that expired, but not of one that its worker ended.

## Fix

All the seeds of a lease that is cut short get results, whatever limit is reached.

## Test

`the_seeds_of_a_lease_that_is_cut_short_are_checked_although_the_time_is_up` in `reprise/farm/tests/database/limits.rs`.

## Cost

Such a hunt runs on for up to one lease's work, about four seconds.
