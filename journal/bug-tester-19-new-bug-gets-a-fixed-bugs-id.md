# tester-19: a new bug was `known` under a fixed bug's ID

## How it showed
An edit fixed one bug and brought in another with its symptom, but other wording. It was listed as the old finding, and `--ignore` of the old ID gave exit status 0.

## Cause
A recheck compared only symptoms.

## Fix
A bug is present only if some run fails in a way that `Difference::between` cannot tell from the finding's, as for the shrinker and `verify`.

## Test
`driver::rechecks::a_bug_in_other_words_does_not_take_a_fixed_bugs_id`.

## Cost
Rewording a check's message gives its findings new IDs. Two bugs that differ only in their probes still share an ID, since a finding does not store those.
