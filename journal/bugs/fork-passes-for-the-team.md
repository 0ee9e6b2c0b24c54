# A fork's `main` passes for the team's

**Found by** the outside check of the farm's operator's tools, as a lead.

**How it showed.** A hunt of a `main` that tracked a fork moved the followed head to a commit that was never merged.

**Cause.** A branch was known only by its name.

**Fix.** A hunt names the remote that answered it, by the end of its path. Only the remotes of the clone that follows the branch speak for it. Whole URLs would not do, since they differ by protocol and may hold credentials.

**Cost, and what is left.** A repository that moves, or a mirror with another path, needs `--follow` again. So does a branch that was followed before. A fork is still believed if it cannot be asked, is a remote of the follower's, or has the team's path on another host.

**Test.** `a_fork_does_not_speak_for_a_followed_branch`. It replaces an expected failure that asked a clone alone, which cannot know whose its remote is.
