# review-170: `verify` took a recorded failure that another bug cut short for a pass

## How it showed
In the toy system, half a fix delayed the bug in a recorded failure's run, and an older, different bug then ended that run first. `verify` set that aside, and said `fixed`.
Found by a reviewer of `verify`. Two more reviews showed the same with an older crash: one that came before the bug's old time, and an unavoidable one that came after it.
The fix's author found that avoiding a crash by leaving out all later faults also left out the fault that the delayed bug needed.

## Cause
A hunt's recheck runs a recorded failure past other violations. `verify` ran it once, and later took a run that had got as far as the bug's old time for a pass.

## Fix
While the fix stands, `verify` takes every recorded failure to its end. It ignores up to three other violations in turn. No run gets past a crash, a hang or a failed assertion.
So then the plan runs on the old build, to learn when the bug was due. It runs again on the new one without each fault between that time and the crash, and without all of them, and the run that gets furthest goes on.
Any of these runs that shows the bug is judged. If no such fault is left, the verdict is `inconclusive`, and names the crash to fix first.

Two excuses were rejected. That the old build has the crash too shows that it is old, and not what it hides. That other recorded failures ran to their end says nothing
of this one, since half a fix is one that cures some of them.

## Test
In `triage::verify`: `a_recorded_failure_is_run_past_another_bug_that_now_ends_it_sooner`, `a_recorded_failure_that_an_older_crash_now_ends_is_not_taken_for_a_pass`,
`a_crash_is_avoided_without_losing_the_later_fault_that_the_bug_now_needs` and `a_bug_that_is_only_delayed_until_after_an_unavoidable_crash_is_not_fixed`.

## Cost
Up to three more runs for a recorded failure that meets other violations, and one for each of those faults if it meets a crash.
A real fix is `inconclusive` while another crash is left in one of its recorded failures, unless a fault after the bug causes it. Once that crash is fixed too, both can be verified.
If the other bug later causes this bug's symptom too, a real fix can be `inconclusive` or `not_fixed`.
A build whose recorded failures all pass takes none of these steps. That is every real fix of `cargo xtask bench-verify`, whose builds have one bug each, so it was not run again.

**Review.** A real fix of the template system was still `fixed`, and a delayed bug behind another violation was not. An older bug with the same symptom in other words still hid one, which is review-381. The changed test is stricter: it names the verdict and the crash.
