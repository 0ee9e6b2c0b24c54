# tflood-1: `--follow` from a stale clone took the head back

**Found by** the outside check of the farm's fixes, at 33ffc359.

**How it showed.** The repository was renamed, and followed again from a clone that was one commit behind. A bug was then announced as fixed by its own parent.

**Cause.** A head that another repository had set was taken for a fork's, and gave way to the follower's commit.

**Fix.** It gives way only if the follower's remote lacks it, and then to the latest hunted commit that this remote has. If the remote does not answer, the clone must have seen its commit as the tip later than the head was seen.

**Cost, and what is left.** A follower's remote that lags behind the head cannot be told from a team that has not merged a fork.

**Test.** `following_from_a_stale_clone_takes_back_no_commit_that_its_remote_has`.
