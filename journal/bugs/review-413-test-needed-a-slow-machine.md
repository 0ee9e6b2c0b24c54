# review-413: A test of the farm's shares passed only on a slow machine

## How it showed

`long_runs_are_not_preempted_and_a_newcomer_gets_the_first_core_that_is_free` panicked with "it never finished" when its database was quick. Found by the reviewer of review-271's fix.

## Cause

The test was wrong. Three workers give leases back before any result, so the campaign skips them for 4 s (`SKIP_AFTER_DECLINING`), and a spot check must avoid the fourth.
`Farm::finish` makes 2,000 rounds and does not advance the clock, so those had to take 4 s of real time. The rule is older than review-271's fix, whose limits apply only while a second user has work.

## Fix

The test lets 5 s pass on the farm's clock before it finishes the campaign. The reviewer wrote that change, and someone else checked it: every assertion is the same,
those on pre-emption come before the new lines, and a lease lasts an hour there, so none expires. The test had always allowed that wait.

## Test

That test, in `reprise/farm/tests/database/shares.rs`. With `TMPDIR` on tmpfs it failed before the change, and passes with it.

## Cost

None.
