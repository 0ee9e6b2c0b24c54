# `verify --farm` misjudged what a state directory had copied

**Found by** reading, in the outside check of verdicts.

**How it showed.** It said `fixed` without failures that a copy showed to exist, if another farm, or a restored one, had the finding at all. And it was `inconclusive` once a colleague's campaign with a profile of their branch had been copied.

**Cause.** Any occurrence on the farm cleared the count of missing failures. Only uncopied occurrences could be another branch's.

**Fix.** Missing failures are matched by name against those that were read. A copy is of the same branch as its original.

**Cost.** A finding whose failures a farm has lost must be verified from another state directory.

**Test.** `another_farm_that_has_the_finding_*` and `verify_leaves_out_only_*` in `reprise/cli/tests/farm/evidence.rs`.
