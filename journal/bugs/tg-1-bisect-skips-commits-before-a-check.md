# tg-1: `--bisect` could not name a commit that brought its own `assert!`

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** Each earlier commit "no longer checks the `assert!`", and was skipped.

**Cause.** The rule that a deleted check is no fix also held in bisections. So did those for properties and `always!`.

**Fix.** A commit is good if nothing fails on it and only a missing check keeps it from being `fixed`.

**Cost.** If a commit only adds a check that an older bug breaks, the bisection names that commit. The output says so.

**Test.** `deleting_the_assert_that_panicked_is_no_fix` and `deleting_the_broken_assertion_is_no_fix` in `reprise/cli/tests/driver/excuses.rs`.
