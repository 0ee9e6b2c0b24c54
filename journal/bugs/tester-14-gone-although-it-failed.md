# tester-14: a finding was called `gone` while its variations still failed

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Half a fix made a bug four times rarer. The hunt said "its plan and its variations no longer show it", and exited with 0.

## Cause
Variations only voted on whether the bug was present. Those that failed were then thrown away, whatever their symptom.

## Fix
Every failure of the plan or a variation is kept, and becomes a finding if the earlier one does not stand for it. One with the finding's own symptom
keeps that finding from being `gone`. A failure is left out only if the hunt's `--properties`, or the plan's own, excludes it.

## Test
`driver::rechecks::a_few_failing_variations_are_a_finding_and_keep_the_old_one_from_being_gone`.

## Cost
A bug that has become much rarer is listed under a new ID, while its old finding is `undecided`.

**Review.** Half a fix, and an edit that gave the variations another symptom, each failed the hunt and its JUnit report.
