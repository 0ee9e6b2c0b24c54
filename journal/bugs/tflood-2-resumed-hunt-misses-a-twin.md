# tflood-2: a resumed farm hunt passed a later twin of an ignored bug

**Found by** the outside check of the farm's fixes, at 33ffc359.

**How it showed.** `hunt --ignore F --detach` and then `hunt --resume` exited with 0. Followed from the start, the same hunt exited with 1.

**Cause.** Only the client compares ignored failures with the finding's first build, and `--resume` on a farm left that out.

**Fix.** It copies the ignored findings if it lacks them, compares, and tells the farm.

**Cost, and what is left.** Each `--resume` of a passing hunt compares again. The farm does not take a colleague's result. Until its owner resumes it, the farm lists a detached hunt as passed.

**Test.** `a_resumed_hunt_finds_a_later_twin_of_an_ignored_finding`.
