# heads-3: a second profile drops a recheck's backlog

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** A partial fix failed a nightly hunt. A usual hunt of that build passed, though a recorded seed of the usual profile still failed.

**Cause.** A finding that was set aside, for the profile of its plan, lost its whole backlog.

**Fix.** The backlog stays. Its parts are told that a search has met the finding on this build, so they treat each failure as the sample does. Dropping only other profiles' occurrences would still have missed those that fit within this one.

**Cost, and what is left.** Such a hunt now runs the other profiles' failures too, fitted to its own.

**Test.** `a_finding_that_is_outside_the_profile_still_has_its_failures_within_it_run`.
