# checks-16: crate passes any read

**Found by** the outside check of the checks of histories.

**How it showed.** `reprise-history` passed a read of a value that nobody wrote.

**Cause.** The search for a linearization is in the simulator, and the report did not say so.

**Fix.** `History::check` lists linearizability as unchecked. The simulator calls `check_beside_search`.

**Test.** `linearizability_does_not_pass_without_a_search`.
