# tfleet-8: a worker that returns makes a harmless change exit with 2

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** It reported an inherited bug's failure to the first round during the second.

**Cause.** The farm refuses a pass that has not compared every failure, and the client never looked at a round again.

**Fix.** Before it concludes, the gate copies and compares each round that has changed, until none has.

**Cost, and what is left.** The comparison is repeated. A failure that comes in the instant between the last look and the verdict still gives exit 2.

**Test.** None yet; the outside check's script held once. In a first test the hunt exited with 0, but the first round was not both reopened and passed. That was not traced.
