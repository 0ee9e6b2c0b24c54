# A twin that was gone failed every later hunt

**Found by** the outside check of the changes to verdicts, at 952468a7.

**How it showed.** A gate blamed the twin of a declared bug that fails one run in three. With the twin removed, plain hunts still failed, even of the base itself.

**Cause.** The fix of verdict-5 set apart any failure of any of the twin's plans, though the declared bug fails some of those too.

**Fix.** The gate counts a longer list of the twin's variations on both builds, and stores both counts. While the old bug is ignored, a recheck finds the twin only if its count is nearer to the change's. The twin's own plan is enough only if the base failed no variation, or if the counts are too close to tell apart. Plans that later hunts shrink, with no base, never replace the gate's. Two remedies were rejected on paper: exempting the base build fails after any edit, and the attribution's counts are of bred variations, which a recheck does not run.

**Cost.** Up to 192 more runs on each build for a twin, and a longer recheck. Where the plan decides alone, the old bug may still fail it by chance on some build. A twin that an earlier version recorded has no counts, so it is kept apart only if its base never failed.

**Test.** `a_twin_that_is_gone_fails_no_hunt_though_the_old_bug_fails_some_of_its_plans`, in `reprise/cli/tests/driver/excuses.rs`.
`known_issue_an_old_bug_that_happens_to_fail_its_twins_plan_fails_no_hunt` shows what is left. A twin that an edit has only made rarer gives the same runs, so to pass them would be a false pass. `hunt --base` decides.
