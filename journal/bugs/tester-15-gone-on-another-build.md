# tester-15: one hunt of another build made a finding `gone` for all builds

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
After a hunt of another branch, the finding was never run again. Hunts of builds that still had its bug passed, and `findings` said `gone`.

## Cause
The latest recheck on any build decided, and a gone finding got no more rechecks.

## Fix
Gone findings are rechecked on every other build. Each runs its plan, and all of them share 8 s of CPU time for their variations and failures.
They are mentioned only if they are back. `findings` names the build on which a finding is gone, and drops the label
once its symptom shows again, or a hunt goes back to a build that showed it.

## Test
`driver::rechecks::gone_is_a_fact_about_one_build`.

## Cost
Up to about 8 core-seconds for each hunt, in a state directory that has gone findings. A hunt rechecks at most 64 findings, open ones first; beyond that they take turns.

**Review.** A gone finding that came back at half its rate failed a guided hunt.
