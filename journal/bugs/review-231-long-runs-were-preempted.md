# review-231: A farm pre-empted long runs

Found by a review of the fixes that followed the audit.

## How it showed

The first fix of [review-151](review-151-slow-build-still-takes-every-core.md) ended leases that were over 15 s old when another user was short of cores. That broke the promise F49,
"Nothing is pre-empted": in the test below, two of an honest user's four runs were thrown away, and charged to that user. It also let a slow build take every core first. On real processes,
a colleague's hunt checked nothing for 5 to 15 s.

## Cause

F31 was taken to need pre-emption. It promises only who gets a *free* core.

## Fix

Pre-emption is gone, with the field `preempted`, which was never released. A slow build is kept from taking the last cores in the first place.

## Test

`long_runs_are_not_preempted_and_a_newcomer_gets_the_first_core_that_is_free` in `reprise/farm/tests/database/shares.rs`. It replaces the test that demanded pre-emption.

## Cost

As on 3b9bb35, a newcomer waits for one run to end, 300 s at most, if builds that have had a result hold every core.
