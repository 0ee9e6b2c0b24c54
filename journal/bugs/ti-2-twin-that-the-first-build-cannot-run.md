# A later twin passed with no warning if the first build could not run its plan

**Found by** the outside check of the fixes to verdicts.

**How it showed.** The system grew from one node to three, with a twin on the third. `--ignore` exited with 0 in silence.

**Cause.** A comparison with no variations was dropped before the warning.

**Fix.** The warning comes first.

**Cost, and what is left.** The hunt still exits with 0: the ignored bug on a new node gives the same runs.

**Test.** `a_hunt_warns_of_an_ignored_failure_that_the_first_build_cannot_run`.
