# KF-1 and 32: CI is never told of a late failure

**Found by** the outside reading of the project's own records.

**How it showed.** A failure came after its hunt had passed. Only a hunt from the same state directory said so, and only among the last 100 campaigns.

**Cause.** The client compared its own copies with the farm's list.

**Fix.** The farm records that a campaign had passed, and names it in each recheck of its findings. Any hunt of that user warns of it, until the finding is closed.

**Cost, and what is left.** The first hunt still exits with 0, which [cannot be fixed](review-farm-9-failure-after-the-exit.md). A late result that is no bug, such as `unsupported`, has no recheck, and is told only as before.

**Test.** `a_hunt_from_an_empty_state_directory_tells_of_it_too`.
