# KF-10: a full quota first takes the build that a silent worker has

**Found by** the outside reading of the project's own records.

**How it showed.** That build was deleted, though others could have gone. A late failure then had nothing to replay on.

**Cause.** Builds went by age, and one that waits is the oldest.

**Fix.** Those that wait go last.

**Cost, and what is left.** One more query when a quota is full. The build still goes after 90 days, or if nothing else can, since a dead worker never says so.

**Test.** `a_full_quota_takes_other_builds_*`, and `known_issue_a_failure_that_comes_after_90_days_*`.
