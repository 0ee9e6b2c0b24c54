# tester-29: a hunt with `--properties` made the next one report nondeterminism

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
A system skipped an audit when its property was not reported. After an edit, a hunt with `--properties` and then a plain one gave "a run went differently within the guided search".

## Cause
A replay stored the hash of a run under its hunt's filters beside the plan's old text, and the plan's second run was later compared with that hash.

## Fix
A candidate that has been replayed is confirmed by two new runs. That also mends corpora that already hold such hashes.

## Test
`driver::corpus::the_hash_of_a_replay_under_other_filters_is_no_sign_of_nondeterminism`.

## Cost
One more run for each such candidate.

**Review.** Guided hunts before, with and after `--properties` on an edited build reported nothing.
