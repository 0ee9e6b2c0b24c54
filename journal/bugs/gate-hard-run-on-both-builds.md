# A run that was too hard on both builds kept a harmless change from passing

**Found by** `cargo xtask gate`.

**How it showed.** Every bug was `inherited`, but one history was too hard to check, so the gate exited with 2.

**Cause.** After verdict-7, a run with no verdict was never inherited.

**Fix.** It is inherited if the base makes the very same run, in which the change then played no part. Otherwise its plan gets 32 lucks on both builds. The base must lack a verdict in some, and have each failure of the change about as often. At most one run in 50 may be cleared so, or the search would have tested little.

**Cost, and what is left.** Up to 68 runs for each. A run that is hard only under its own luck, after a shift of schedule, still gives 2: it may hide a new bug.

**Test.** `a_rare_run_with_no_verdict_holds_up_a_change_only_if_it_may_hide_a_new_bug` and `a_run_with_no_verdict_is_the_bases_unless_the_change_fails_otherwise_near_its_plan`.
