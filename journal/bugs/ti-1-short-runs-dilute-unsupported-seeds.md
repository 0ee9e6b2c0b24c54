# The gate passed though half of the seeds had no verdict

**Found by** the outside check of the fixes to verdicts.

**How it showed.** `hunt --base --seconds 15` exited with 0, with 8 of 15 seeds `unsupported`.

**Cause.** The bound of one in 50 counted short runs too, which are many and seldom hard to check.

**Fix.** Seeds and short runs are each bounded by their own number.

**Cost, and what is left.** A gate with fewer than 50 seeds exits with 2 if one has no verdict.

**Test.** `short_runs_do_not_make_up_for_seeds_with_no_verdict`.
