# review-154: A colleague's plans could spoil a user's rechecks

Found by a review of the fixes that followed the audit.

## How it showed

By reading, and then in the tests below. A colleague's plan that the profile refuses kept a user's own finding from ever being `gone`. One that takes minutes held a core for that long in each hunt,
and one over a worker's limit made the user's own recheck fail, so that the hunt could not pass.

## Cause

A task did not say whose each recorded failure was, so a colleague's counted as the user's own. Only the 150 s of a recheck, and the 300 s of a run, bounded their time.

## Fix

A task marks the failures that only other users have recorded, and has those last. One that the build or the profile refuses is passed over. A run of such a plan is given up after 10 s,
and no more of a colleague's variations are begun after 10 s of CPU time. Either leaves the finding undecided, with no error. A user's own plans are no longer fitted to the profile.

## Test

`reprise/cli/tests/farm/borrowed.rs`, and `a_users_own_failures_are_rechecked_first_and_are_not_taken_for_a_colleagues` in `reprise/farm/tests/database/colleagues.rs`.

## Cost

A colleague's finding whose plan takes over 10 s is not decided. A plan that is given up has not passed, so it still keeps a shared finding from being `gone`, and costs each hunt 10 s of one core.

**Review.** Passing over a plan that is given up was considered, and rejected. A finding is `gone` only once every recorded failure has passed, and on a busy worker a plan that still fails could then be called fixed.
