# tester-4: `verify` took another bug's failures as proof

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

The old build had a rare bug and a common one of the same property. Only the common one was fixed, and `verify` called the rare one `fixed`.

## Cause

A catch needed only the same property. If the plan passed on the old build, any failure there was a catch.

## Fix

`Difference::between` now defines the same bug for shrinking, hardening, rechecks and `verify`: the same failure type, in much the same
words. A catch must be the same bug as the finding on record, or else as the plan's failure on the old build. If there is neither, the
verdict cannot be `fixed`.

## Test

`driver/tests/triage/same_bug.rs`: `the_failures_of_a_common_bug_do_not_prove_a_rare_one_fixed`,
`nothing_is_proven_of_a_plan_that_the_old_build_passes` and `the_bug_in_question_is_the_one_on_record_however_the_old_build_fails`.

## Cost

A bug whose symptom or wording varies from run to run has fewer catches, so it needs more variations, or is `inconclusive`.

**Review.** Tried a rare and a common bug with one symptom and other wording, and fixed only the common one: `not_fixed`. A build that had shown the finding in an earlier hunt could be called `fixed`; it no longer can (`a_build_that_has_shown_a_finding_is_never_called_fixed`).
