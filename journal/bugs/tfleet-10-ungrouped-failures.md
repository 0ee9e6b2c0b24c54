# tfleet-10: a hunt leaves out failures that are not grouped yet

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** Just after a coordinator's restart, a partial fix passed with 7 of 47 recorded failures run.

**Cause.** Rechecks read findings, which lag behind failures until a dead grouper's claim ends.

**Fix.** A status says how many failures are in no finding yet. `hunt` and `verify --farm` wait for those that there were when they asked.

**Cost, and what is left.** One more request, and a wait of some seconds after a restart, or longer in a flood.

**Test.** `a_hunt_rechecks_the_failures_that_a_killed_coordinator_has_not_grouped`.
