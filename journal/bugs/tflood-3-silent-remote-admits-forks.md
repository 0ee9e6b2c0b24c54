# tflood-3: a follower that could not ask admitted every fork

**Found by** the outside check of the farm's fixes, at 33ffc359.

**How it showed.** The git server was away during `--follow`. Later, an unmerged fix on a fork closed a finding of `main`.

**Cause.** A hunt named its repositories only once its remote had answered, and an empty list admits all.

**Fix.** It names them first, which needs no network. So a fork that cannot be asked is known too.

**Cost, and what is left.** A job that cannot ask, and whose remote has another path than the follower's, no longer moves the branch. Its hunt says so.

**Test.** `a_follower_that_cannot_ask_admits_no_fork` and `a_fork_that_cannot_be_asked_does_not_pass_for_the_team`.
