# review-farm-2: A late pass hid a seed's nondeterminism

Found by a review of the fixes that followed the audit.

## How it showed

A seed passed on a worker that was then cut off, and failed on the next. It stayed an ordinary violation after the first worker had reported.

## Cause

The fix of FARM-14 compared late failures with the record, but coordinators and workers both dropped late passes.

## Fix

A worker sends the passes of a withdrawn lease. A coordinator compares them with the failures on record, and keeps those of seeds that are still
to be run until they have been. A pass does not contradict a seed that was given up.

## Test

`a_pass_*` in `reprise/farm/tests/database/late_answers.rs`, and `passes_are_still_sent_after_their_lease_is_withdrawn` in
`reprise/farm/src/worker/lease_table.rs`.

## Cost

A few more queries in a transaction that has late passes. Passes are still not synced, so one that dies with its worker is not compared.

**Review.** The coordinator was killed and restarted after the hunt had ended, and before the late pass arrived. The violation became a
`nondeterminism` finding.
