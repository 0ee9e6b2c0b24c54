# A bug's own ancestor is announced as its fix

**Found by** the work on commits' ancestry.

**How it showed.** Shallow jobs that could not ask the remote hunted a commit and then its grandparent, whose clock was fast.

**Cause.** Across a gap, the commits' times decided which came after which.

**Fix.** Closing also needs git's word that the fix is no ancestor of the bug, or a remote or clone that saw the head as the tip after the bug's commit.

**Cost, and what is left.** Shallow CI that cannot ask closes nothing after a push of several commits, until anyone hunts from a deeper clone. Hashes that no clone has still count in the order of their hunts. No fix is possible there: the farm gets the same two names whichever is the ancestor.

**Test.** `times_alone_close_no_finding_across_a_gap`, and `known_issue_hashes_that_no_clone_has_*`.
