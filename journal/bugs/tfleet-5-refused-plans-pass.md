# tfleet-5: a hunt passes though it ran none of a finding's plans

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** The new build kept the bug, but refused the recorded plans.

**Cause.** Refusals were counted, and no verdict read the count.

**Fix.** A refused plan of an open finding is its recheck's error, so the label is `not_run`. Variations do not count, since they never failed.

**Cost, and what is left.** A sound build that refuses such a plan exits with 2 until the finding is verified or ignored.

**Test.** `no_hunt_passes_while_its_build_refuses_the_plans_of_an_open_finding`.
