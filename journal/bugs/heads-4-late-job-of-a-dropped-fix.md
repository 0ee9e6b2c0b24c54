# heads-4: the late job of a dropped fix is announced

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** A fix was pushed, and then replaced. Its job ran before the replacement's, and the webhook got `fixed`.

**Cause.** If the remote's tip had not been hunted, any descendant of the head was taken to be on the branch.

**Fix.** The hunt sends the tip's ancestry, and a commit that this lacks moves nothing. What the clone lacks is fetched into a temporary repository, since a fetch would change a shallow clone. If that fails, the head may move, but closes nothing until the branch is known to have it.

**Cost, and what is left.** A hunt that is not of the tip may take a fetch of 250 commits, for up to 10 s. A server that refuses filters sends their files too. A head that is confirmed later starts its standing hunt again.

**Test.** `a_late_job_moves_a_branch_only_if_*` and `a_commit_fixes_nothing_until_*`.
