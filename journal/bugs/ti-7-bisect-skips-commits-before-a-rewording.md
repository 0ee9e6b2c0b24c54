# `--bisect` skipped a bad commit from before the check was reworded

**Found by** the outside check of the fixes to verdicts.

**How it showed.** It exited with 125 for a commit that had the bug.

**Cause.** Other words were always taken for another bug.

**Fix.** A commit is bad, whatever its words, if it has the symptom in the very same runs and in no others. Some runs must pass, since any two bugs that fail every run agree.

**Cost, and what is left.** A commit that differs in both its words and its schedule is still skipped.

**Test.** `with_bisect_a_commit_from_before_the_check_was_reworded_is_bad`.
