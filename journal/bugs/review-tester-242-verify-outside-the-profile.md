# review-242: `verify` said `not_fixed` for a plan that the profile no longer allows

Found by a review of the fixes that followed the audit.

## How it showed
An edit fixed the bug, narrowed a setting in the profile, and asserted the narrower range. The old plan broke that assertion, which `verify` held against the fix.

## Cause
Only rechecks fitted a plan to the profile ([review-171](review-171-recheck-outside-the-profile.md)).

## Fix
The verdict is `inconclusive` if the failure has another symptom than the finding's, the two builds fit its plan differently, and it passes as the new one fits it. So narrowing a profile never passes for a fix.

## Test
`driver::rechecks::a_failure_that_needs_what_the_profile_no_longer_allows_is_no_new_finding`.

## Cost
One more run. A plan file that is no finding's is still judged as it is.

**Review.** A second reader read the change and ran its test, and tried no other case.
