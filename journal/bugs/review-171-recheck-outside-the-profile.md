# review-171: an old finding's plan raised a false alarm after the profile was narrowed

Found by a review of the fixes that followed the audit.

## How it showed
A profile went from 16 clients to 4, and the new build asserted that. A recheck ran an old finding's plan with more clients, and the hunt failed with the new finding "too many clients".

## Cause
[tester-28](tester-28-corpus-outside-the-profile.md) fitted the corpus to the profile, but not the plans that rechecks run.

## Fix
If a stored plan fails with another symptom than its finding's, it is fitted to the profile of the campaign that last saw the finding. If that changes it, it runs again, and only that run's failure is reported.
If it passes, it counts as refused, and not towards `gone`. A failure with the finding's own symptom is reported as before, so narrowing a profile never passes for a fix.

## Test
`driver::rechecks::a_failure_that_needs_what_the_profile_no_longer_allows_is_no_new_finding`.

## Cost
Such a finding stays `undecided`. `verify` is `inconclusive` ([review-242](review-tester-242-verify-outside-the-profile.md)). A farm's recheck job has one more optional field.

**Review.** The same narrowed build was given to `verify`, which raised the false alarm (review-242). A narrowed build that keeps the bug is still `not_fixed`.

**Review.** The same case holds on a farm, with either database: `a_recheck_raises_no_alarm_over_what_the_profile_no_longer_allows` in `reprise/cli/tests/farm/hunting.rs`.
