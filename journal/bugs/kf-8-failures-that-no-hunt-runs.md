# KF-8 and 34: a closed finding's failures, and a colleague's, are not run (open)

**Found by** the outside reading of the project's own records.

**How it showed.** A hunt passes though one recorded failure of a closed finding is back, or a colleague's still fails.

**Cause.** A [backlog](kt-17-failure-outside-the-sample.md) has only the failures of the user's own open findings.

**Failed attempt.** Closing a finding left its backlog in place. The failure that was back then failed its hunt, but sound builds suffered. After `verify` had closed a finding with 3,000 failures, in one trial of each:

| A hunt of one seed | As it is | With the backlog |
|---|---|---|
| Takes | 0.2 s | 3.2 s |
| Once the build that had the bug is deleted | Passes | Exits with 2 |

Every hunt would repeat every failure that was ever found, and need every build that ever failed. Nothing would end that. A sample would bound the cost, but leave the bug. So it was undone.

A colleague's failures were not tried. The farm promises that a hunt rechecks none, so that nobody can fail or flood another's hunts. `report` makes them the user's own, and a standing hunt runs all those of its branch.

**Test.** `known_issue_a_hunt_passes_though_one_failure_of_a_closed_finding_is_back` and `known_issue_a_hunt_passes_though_a_colleagues_failure_still_fails`.
