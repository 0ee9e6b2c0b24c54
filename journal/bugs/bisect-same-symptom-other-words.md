# `--bisect` called a commit bad for another bug with the same symptom

**Found by** the outside check of the changes to verdicts.

**How it showed.** A commit from before the bug, which had an older one in other words, exited with 1.

**Cause.** It compared only symptoms.

**Fix.** It goes by what tells bugs apart elsewhere in `verify`. Where a build has both, the counterexample is the bug in question.

**Cost, and what is left.** A commit that words the same bug otherwise is skipped, [unless it makes the same runs](ti-7-bisect-skips-commits-before-a-rewording.md).

**Test.** `with_bisect_a_commit_whose_bug_has_the_symptom_in_other_words_is_skipped`.
