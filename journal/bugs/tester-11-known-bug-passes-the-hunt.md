# tester-11: a hunt that reproduced a known bug passed

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
A recheck said "its bug is still there", and none of the hunt's own seeds met the bug. The hunt exited with 0, and its JUnit report listed the property as held.

## Cause
The exit status, the JUnit report and a farm's follower each had a rule of their own, and none looked at rechecks.

## Fix
`Report::verdict`, in `reprise/campaign/src/verdict.rs`, is the only rule. A failure that a recheck saw counts, unless `--ignore` or `--properties` leaves it out.
The finding stays under `earlier_findings`, so running the same hunt again rechecks it again, and fails again.

## Test
`driver::verdicts::a_hunt_that_reproduces_a_known_bug_fails_unless_it_was_told_to_leave_that_out`.
`a_finding_that_no_seed_hit_is_not_gone_while_its_plan_fails` expected exit status 0, and now expects 1.

## Cost
A finding fails the hunts of later builds until it is fixed or ignored, even if it came from another profile.

**Review.** A known panic failed a hunt under `--properties`, and passed it under `--ignore`. An ignored panic of an earlier version failed the hunt: see [review-tester-1](review-tester-1-merged-panics-stop-hunts.md).
