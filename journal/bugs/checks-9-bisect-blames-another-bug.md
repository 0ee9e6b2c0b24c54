# checks-9: `--bisect` named the commit of another bug

Found by the outside check of histories and options, at 38dd6d1f.

## How it showed
Bisecting a plan named an older commit, which had brought a panic that was since fixed.

## Cause
`verify` exits with 1 for any new failure, which is right for a fix but not for a bisection.

## Fix
Under `--bisect`, a failure of another type skips the commit.

## Test
`with_bisect_a_commit_that_fails_by_another_bug_is_skipped` in `reprise/cli/tests/driver/verdicts.rs`.

## Cost, and what is left
Commits in which the same bug has other words are skipped too, so git may name a range.
