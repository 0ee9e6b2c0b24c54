# tfleet-7: a whole fix stays `inconclusive` on a farm

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** One finding took over another's failures, and the other then occurred again.

**Cause.** The evidence has a forerunner's earlier failures, but the count of missing ones had its later failures too.

**Fix.** Both get forerunners from one function. A forerunner's later rechecks only update the occurrences that are already known.

**Cost, and what is left.** None.

**Test.** `a_forerunners_later_failures_do_not_keep_a_finding_from_being_fixed`.
