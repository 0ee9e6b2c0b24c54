# An ignored bug that became far likelier is listed as another

**Found by** the outside check of the fixes to verdicts.

**How it showed.** Its path went from one in 50 to always, and `--ignore` exited with 1.

**Cause.** The comparison with the finding's first build blames a failure that is far likelier.

**Fix.** None. Widening `x < 1` to `x < 50` gives the same runs as adding a twin for the other 49 values. To pass the first is to pass the second, which is worse.

**Cost, and what is left.** It stays open. Ignore the new finding too.

**Test.** `known_issue_an_ignored_bug_that_becomes_far_likelier_stays_ignored` is expected to fail.
