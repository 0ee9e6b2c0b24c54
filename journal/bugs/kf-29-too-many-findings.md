# KF-29: a state directory with many findings cannot hunt on a farm

**Found by** the outside reading of the project's own records.

**How it showed.** With over 1,000 findings, or 6 MiB of their plans, the hunt was refused. A fresh directory left out those that were only local.

**Cause.** All had to fit in one submission.

**Fix.** The client rechecks the oldest itself, and leaves out those that pass in full, until the rest fit.

**Cost, and what is left.** Those run before the submission, and are not listed in its report. If that many still fail, the hunt is still refused.

**Test.** `findings_that_do_not_fit_in_a_submission_are_rechecked_before_it`.
