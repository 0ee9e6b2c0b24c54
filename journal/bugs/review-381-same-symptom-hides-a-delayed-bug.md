# review-381: an older bug with the same symptom hid a delayed one from `verify`

## How it showed
An edit only delayed the bug in one recorded seed, which then first met an older bug with the same symptom in other words. `verify` set that aside, and said `fixed`. Found by the reviewer of review-170.

## Cause
`verify` ran a recorded failure past other symptoms only.

## Fix
If the run ends in other words than it did on the old build, that failure is avoided as a crash is, by leaving out faults, or else the verdict is `inconclusive`.
So it is if the run ends in the same words at another time, unless the old build's failure is seen to lack a probe of the bug in question, as it is or once shrunk.

## Test
`triage::verify::a_bug_with_the_same_symptom_in_other_words_does_not_hide_a_delayed_one` and `a_bug_that_only_a_probe_tells_apart_does_not_hide_a_delayed_one`.

## Cost
One run of the old build for each recorded failure that is set aside, and up to six shrinks there. A real fix is `inconclusive` if such a bug cannot be avoided.

**Review,** of the first part. The case is now `inconclusive`, as its control is.

**Review.** Of the second part: the change was read, and no case that only a probe tells apart was run. The original case is still `inconclusive`, and two real fixes were still `fixed`.
