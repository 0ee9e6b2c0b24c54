# FARM-13: A late spot check that failed was dropped

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A worker that had seen a spot check fail was cut off for longer than a lease. Its report was acknowledged, and the campaign stayed clean.

## Cause

Only leases of seeds were remembered, and only an update's list of failures counted as one.

## Fix

`LeaseUpdate::has_failure` includes a repetition that differs, and decides what is spooled, kept after a withdrawal and taken late. A closed
lease keeps the pass that it was to repeat.

## Test

`a_spot_check_that_differs_is_kept_however_late_it_is` in `reprise/farm/tests/database`, with and without a cancel.

## Cost

A late mismatch is recorded without the search for the first event that differs.

**Review.** Late rechecks and confirmations were still dropped; see review-farm-1.
