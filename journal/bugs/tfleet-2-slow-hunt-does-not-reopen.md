# tfleet-2: a build with the fix shows the bug, and the finding stays fixed

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** A topic branch merged the fix and kept the bug. Its hunt was submitted before the fix was verified, and reported afterwards.

**Cause.** On other branches, any campaign from before the verdict was taken to lack the fix.

**Fix.** Not if its commit is known to contain the fix.

**Cost, and what is left.** One more question about ancestry.

**Test.** `a_slow_hunt_of_a_branch_that_has_the_fix_reopens_the_finding_there`.
