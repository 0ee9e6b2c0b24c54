# review-334: a hunt passed although an earlier finding still failed (fixed in part)

## How it showed
A hunt found a rare bug. A second one of the same build, whose seeds missed it, exited with 0 and did not mention it. So did a farm's hunt of an edited build. Found by a tester of the `reprise` command.

## Cause
Only the findings of other builds were rechecked. A farm knows nothing of a state directory's findings.

## Fix
A local hunt that has found nothing rechecks the findings that its own build showed under the same profile, but for those that it ignores or leaves out. One that fails again fails the hunt.
One that does not is not recorded, so a build cannot make its own finding `gone`.

## Test
`driver::rechecks::gone_is_a_fact_about_one_build` and `driver::findings::an_ignored_finding_is_counted_and_listed_but_ends_no_search`. Each expected such a hunt to pass, and now expects it to fail.
`farm::troubles::a_farms_hunt_fails_while_a_finding_of_a_local_hunt_still_does` is an expected failure for the rest.

## Cost
About a second for each such finding, on one core. To pass on a build with a known bug, a hunt must `--ignore` it, as on any later build.

## What is open
No fix was tried for these, for lack of time.
- A farm's hunt. Its own build's findings need a change to the query in `due_rechecks`. Local findings would have to be sent with the submission, or be rechecked by the client and kept when the campaign is copied again.
- A finding of the same build under another profile, and a resumed hunt's findings that a later hunt has seen meanwhile.

**Review.** Three more hunts of a build with two rare bugs each failed, as did one that ignored only one of them, and one that went back to it after both were `gone`. Hunts that ignored both, or had the fix, passed. The two changed tests are stricter, and one of them still checks that a hunt passes if it ignores every finding.
