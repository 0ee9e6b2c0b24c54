# `search-cost` took a run with no verdict for a find

**Found by** the outside reading of the project's own records.

**How it showed.** A trial counted an `unsupported` finding as the planted bug, or ended with an error if that was its only one.

**Cause.** It did not look at a finding's kind, and took exit status 2 for an error.

**Fix.** Such a finding is passed over, and the trial goes on to its cap.

**Cost, and what is left.** Earlier figures were not measured again.

**Test.** `a_run_with_no_verdict_is_no_find_and_does_not_end_the_trial`.
