# review-334: a hunt passed although an earlier finding still failed (fixed in part)

## How it showed
A hunt found a rare bug. A second one of the same build, whose seeds missed it, exited with 0 and did not mention it. So did a farm's hunt of an edited build, and a resumed hunt after a later one had seen the finding.
Found by a tester of the `reprise` command.

## Cause
Only the findings of other builds were rechecked, and only if no later hunt had seen them. A farm knows nothing of a state directory's findings.

## Fix
- A local hunt that has found nothing rechecks the findings that its own build showed, under the same profile, but for those that it ignores or leaves out. A farm rechecks its user's findings of the same build and profile with the others.
- When a farm's hunt would pass, the command that follows it first rechecks the state directory's findings that the farm has not, or knows only in part. Their failures are kept when the campaign is copied again.
- A resumed hunt goes by each finding's last occurrence before it.

In the first two, only a recheck that fails is recorded, so a build cannot make its own finding `gone`.

## Test
In `driver::rechecks`: `gone_is_a_fact_about_one_build` and `a_resumed_hunt_rechecks_a_finding_that_a_later_hunt_has_seen`.
In `farm::troubles`: `a_farms_hunt_fails_while_a_finding_of_a_local_hunt_still_does` and `a_farms_hunt_fails_while_a_finding_of_its_own_build_still_does`.
`a_colleagues_hunt_neither_ends_a_findings_rechecks_nor_makes_it_gone` expected no recheck on the finding's own build, and now expects it to be `known`.

## Cost
About a second on one core for each finding that still fails. A farm's hunt spends up to 8 s of the client's CPU on each local finding that is fixed, until a local hunt has called it `gone`.
To pass on a build with a known bug, a hunt must `--ignore` it, as on any later build, or use another state directory.

## What is open
A finding that the same build last showed under another profile. Rechecking those too was tried, and undone: a hunt with no faults then fails after one with power cuts has found a bug, and the acceptance test
`a_profile_is_obeyed_stored_and_named_in_the_replay_command` requires it to pass. `a_hunt_rechecks_what_its_build_has_shown_under_another_profile` is an expected failure.

**Review,** of the first part, for local hunts under one profile. Three more hunts of a build with two rare bugs each failed, as did one that ignored only one of them, and one that went back to it after both were `gone`. Hunts that ignored both, or had the fix, passed. The two changed tests are stricter, and one of them still checks that a hunt passes if it ignores every finding.

**Review.** Of the second part: hunts on a farm failed while a local finding or one of their own build still did, also when it had a new symptom. They passed with the fix, or with `--ignore`, and did not rerun a seed that no worker could finish. The changed test of colleagues is stricter. If the recheck on the client is interrupted, the hunt exits with 2, but `report` says `passed` until it is resumed. That is review-481.
