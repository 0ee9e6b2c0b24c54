# Bisecting a finding closed it

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** After `git bisect run reprise verify PLAN --bisect`, the finding was `gone`, though nothing was fixed.

**Cause.** A good commit from before the bug counted as a fix.

**Fix.** `--bisect` closes nothing.

**Test.** `putting_a_broken_assertion_out_of_reach_is_no_fix_and_nor_is_a_bisection` in `reprise/cli/tests/executables/assertions.rs`.
