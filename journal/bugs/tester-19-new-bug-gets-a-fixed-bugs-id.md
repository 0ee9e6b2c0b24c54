# tester-19: a new bug was `known` under a fixed bug's ID

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
An edit fixed one bug and brought in another with its symptom, but other wording. It was listed as the old finding, and `--ignore` of the old ID gave exit status 0.

## Cause
A recheck compared only symptoms.

## Fix
A bug is present only if some run fails in a way that `Difference::between` cannot tell from the finding's, as for the shrinker and `verify`.
That run must also hit the probes which all of the finding's failing variations hit, and its plan without faults does not.

## Test
`driver::rechecks::a_bug_in_other_words_does_not_take_a_fixed_bugs_id`, and `a_bug_that_reaches_other_probes_does_not_take_a_fixed_bugs_id`.

## Cost
Rewording a check's message gives its findings new IDs. So does an edit after which the bug no longer passes one of its probes.
A finding has one more field, and costs one more run. Probes tell nothing of a crash, of a bug that needs no fault, or of an earlier version's finding.

**Review.** A bug with the same wording and other probes still took the old ID, and `--ignore` hid it. The probes were added then.
