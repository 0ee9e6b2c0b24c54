# review-170: `verify` took a recorded failure that another bug cut short for a pass

## How it showed
In the toy system, half a fix delayed the bug in a recorded failure's run, and an older, different bug then ended that run first. `verify` set that aside, and said `fixed`.

## Cause
A hunt's recheck runs a recorded failure past other violations. `verify` ran it once.

## Fix
While the fix stands, `verify` ignores up to three other violations in turn, and judges the run again if it then shows the bug in question.

## Test
`triage::verify::a_recorded_failure_is_run_past_another_bug_that_now_ends_it_sooner`.

## Cost
Up to three more runs for each such failure. If the other bug later causes this bug's symptom too, a real fix can be `inconclusive` or `not_fixed`.
No run gets past a crash, so a recorded failure that an older crash ends is still set aside, and listed as another failure.
