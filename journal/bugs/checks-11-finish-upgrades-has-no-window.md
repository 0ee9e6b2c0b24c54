# checks-11: finish upgrades has no window

**Found by** the outside check of the checks of histories.

**How it showed.** With `finish_upgrades`, a node that kept its `may_lose` was blamed for a `lost item`.

**Cause.** That restart is no fault of the plan, so the history never heard of it.

**Fix.** It is noted as a fault of the kind `upgrade`.

**Test.** `the_restart_that_finishes_an_upgrade_has_a_window_of_loss`.
