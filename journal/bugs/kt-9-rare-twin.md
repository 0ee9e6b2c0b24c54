# KT-9 and 10: a rare twin, or an old bug made likelier, passed

Found by the gate's first tests.

## How it showed

After a shift of luck, one failure of a twin among 1,000 passed. So, now and then, did a bug made eight times as likely.

## Cause

Only 1,024 failures were run on the base, and only the first 32 that it did not repeat were varied. Three failures of the base alone ended a duel.

## Fix, in part

Every recorded failure is run, until 1,024 are not repeated. Half of the 32 are those that lack most of what the base's own failures share. It takes five failures to end a duel, and one in doubt goes on.

## What remains

A twin under the same faults and probes has the runs of a harmless edit that makes the old bug likelier. A harmless edit gave 40 to 17 on one side alone, so a lower factor would hold that up.
A weaker check, workload or profile gives no failure to compare, and its runs are those of a fix.

## Cost

Two more runs for each recorded failure of an old bug.

## Test

`driver/tests/triage/near_the_plan.rs`: `one_failure_of_a_twin_is_found_among_a_thousand_after_a_shift_of_luck`, `a_bug_that_is_made_eight_times_as_likely_does_not_pass_on_a_few_failures_of_the_base` and `known_issue_a_twin_under_the_same_faults_is_noticed_after_a_shift_of_luck`.
