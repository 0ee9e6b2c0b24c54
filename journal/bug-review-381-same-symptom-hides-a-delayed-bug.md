# review-381: an older bug with the same symptom hid a delayed one from `verify`

## How it showed
An edit only delayed the bug in one recorded seed, which then first met an older bug with the same symptom in other words. `verify` set that aside, and said `fixed`. Found by the reviewer of review-170.

## Cause
`verify` ran a recorded failure past other symptoms only.

## Fix
If the run ends in other words than it did on the old build, that failure is avoided as a crash is, by leaving out faults, or else the verdict is `inconclusive`.
Two bugs that only a probe tells apart are still not run past each other. No fix was tried for that.

## Test
`triage::verify::a_bug_with_the_same_symptom_in_other_words_does_not_hide_a_delayed_one`.

## Cost
One run of the old build for each recorded failure that is set aside. A real fix is `inconclusive` if such a bug cannot be avoided.

**Review.** The case is now `inconclusive`, as its control is.
