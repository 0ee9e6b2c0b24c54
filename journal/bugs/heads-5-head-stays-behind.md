# heads-5: a job that cannot ask leaves the head behind

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** Two commits were made before a hunt that asked the remote, and pushed after it. Their shallow job never moved the head.

**Cause.** A commit that was older than the remote's last word counted as replaced.

**Fix.** That holds only if it is known to lack the head, its clone is as old, or the branch was reset.

**Cost, and what is left.** The late job of a dropped commit may now move the head across a gap, if it cannot ask and its time is later, until a hunt asks the remote.

**Test.** `a_job_that_cannot_ask_moves_a_vouched_head_across_a_gap`.
