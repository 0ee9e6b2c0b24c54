# heads-1: a whole fix does not pass after a restore

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** Every hunt exited with 2, since the farm had lost a campaign of which the state directory had a copy.

**Cause.** The client took a copy's address as proof that the farm had the campaign.

**Fix.** It asks the farm for each, by its whole name, and runs the failures itself unless the farm has as many.

**Cost, and what is left.** A request for each copied campaign that has an open finding with a backlog.

**Test.** `the_failures_that_a_restore_has_lost_are_run_from_their_copy`.
