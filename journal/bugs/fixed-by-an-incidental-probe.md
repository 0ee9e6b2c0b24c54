# `verify` said `fixed` though a recorded failure failed in the same words

**Found by** the random sequences in `reprise/cli/tests/farm/sequences.rs`, with seed 0.

**How it showed.** `verify --farm` of a partial fix said `fixed`, and listed what remained as another bug that "fails without reaching the probe boot.recovered". That probe has nothing to do with the bug.

**Cause.** All variations descend from one plan, so they share the probes of its faults, whether or not the bug needs those. A failure that missed one on both builds passed for an older, second bug, even if it was on the finding's own record.

**Fix.** No verdict is `fixed` while a recorded failure fails with the finding's symptom and wording. It is `inconclusive`, or `not_fixed` if running past that failure shows the bug with its probes. Recorded failures are no longer shrunk on the old build to excuse them.

**Not chosen:** excusing one that needs another kind of fault. A fix for crashes that forgets pauses looks just so.

**Cost.** Two bugs with one symptom and wording must both be fixed if the second fails any of the finding's recorded runs. Probes still tell bugs apart among variations and fresh seeds, and other words still do so among recorded failures.

**Test.** `an_incidental_probe_does_not_excuse_a_recorded_failure` there, and `a_recorded_failure_is_not_excused_*` in `reprise/driver/tests/triage/same_bug.rs`.
