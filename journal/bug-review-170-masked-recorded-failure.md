# review-170: `verify` took a recorded failure that another bug cut short for a pass (fixed in part)

## How it showed
In the toy system, half a fix delayed the bug in a recorded failure's run, and an older, different bug then ended that run first. `verify` set that aside, and said `fixed`.

## Cause
A hunt's recheck runs a recorded failure past other violations. `verify` ran it once.

## Fix
While the fix stands, `verify` ignores up to three other violations in turn, and judges the run again if it then shows the bug in question.
No run gets past a crash, a hang or a failed assertion. So then the plan runs on the old build, to learn when the bug was due, and again on the new one without the faults that came later.
If it still ends before the bug was due, or that time is not known, the verdict is `inconclusive`.

## Test
`triage::verify::a_recorded_failure_is_run_past_another_bug_that_now_ends_it_sooner` and `a_recorded_failure_that_an_older_crash_now_ends_is_not_taken_for_a_pass`.
`a_bug_that_is_only_delayed_until_after_an_unavoidable_crash_is_not_fixed` is an expected failure for the rest.

## Cost
Up to three more runs for each such failure. If the other bug later causes this bug's symptom too, a real fix can be `inconclusive` or `not_fixed`.
A real fix is `inconclusive` if an older crash happens to come early in one of its recorded failures. How often was not measured.
A crash that no later fault causes, and that comes no sooner than the bug did, is still set aside. It could hide a bug that was only delayed, but no run tells that from a real fix that uncovers a second bug.

**Review.** In the toy system an older crash still gave a false `fixed`, whether it came before or after the bug's old time. That led to the second half of the fix.
A second review showed the rest in the toy system. Doubting every such run would keep any real fix `inconclusive` while a later bug is left in one of its recorded failures, so that was not done.
