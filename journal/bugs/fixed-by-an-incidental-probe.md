# `verify` says `fixed` though a recorded failure fails in the same words (open)

**Found by** the random sequences in `reprise/cli/tests/farm/sequences.rs`, with seed 0.

**How it showed.** `verify --farm` of a partial fix said `fixed`, and listed what remained as another bug that "fails without reaching the probe boot.recovered". That probe has nothing to do with the bug.

**Cause.** Not traced. It seems that the probes which all of the plan's variations reach are demanded of recorded failures too, whether or not those reached them on the old build.

**Fix.** None has been tried.

**Test.** `known_issue_verify_says_fixed_though_a_recorded_failure_fails_without_a_probe` is expected to fail.
