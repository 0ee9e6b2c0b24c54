# review-230: A worker that was refused twice forgot that it owed a failure

Found by a review of the fixes that followed the audit.

## How it showed

By reading, and then in the test below. If a proxy also refused the update that [says that a failure is owed](review-155-refused-failure.md), its replacement did not say so, and named the wrong seed.
A hunt could then pass before a failure that does not repeat had arrived.

## Cause

A lease that is given up replaces its unsent updates with one. A second time, it looked for failures and unreported seeds only in that one.

## Fix

The replacement keeps both.

## Test

`a_lease_that_is_given_up_says_whether_it_owes_a_failure` in `reprise/farm/src/worker/lease_table.rs`.

## Cost

None.
