# tg-3: the gate took a new bug on another node for an old one that had moved

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** A change fixed a bug on n0 and brought one with the same symptom on n2, behind another probe. It was `inherited` in 2 of 3 gates.

**Cause.** A move was judged only by counts of failures at each place.

**Fix.** It is no move if one build's failures all hit a probe that the other's never do (`verify/roads.rs`). The finding is then `undecided`. A probe does not count if it is hit without faults, or wherever they strike.

**What failed.** At first a probe of the old node's role held up a true move. So a probe does not count either if the other build hits it at the same place.

**Cost, and what is left.** An edit that moves a bug and also renames that bug's own probe is `undecided`. With no probe on either path, the two bugs still pass for one.

**Test.** `a_bug_that_takes_the_place_of_a_fixed_one_is_told_by_a_probe_that_only_one_of_them_hits` in `reprise/driver/tests/triage/near_the_plan.rs`.
