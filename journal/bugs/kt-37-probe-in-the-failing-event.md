# An executable's probe was not counted in the event that failed

**Found by** the outside check of declarations, and still open, at 38dd6d1f.

**How it showed.** A declaration ignored nothing if its probe came straight before the broken assertion.

**Cause.** Hits wait until the program yields, or until the next boot if it has ended. A failure ends the run before that.

**Fix.** Those that still wait are added to the outcome. No trace hash changes.

**Cost.** None.

**Test.** `a_probe_counts_if_the_run_fails_straight_after_it`, in `reprise/cli/tests/executables/known_bugs.rs`.
