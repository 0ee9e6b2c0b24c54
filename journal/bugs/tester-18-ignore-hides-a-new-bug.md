# tester-18 and FARM-11: `--ignore` of a fixed finding hid a new bug with its symptom

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Locally, a hunt called the ignored finding gone, and still ignored about 150 short runs that failed through a new bug (tester-18).
On a farm, the same happened to reference seeds if the finding was a local one (FARM-11). Both hunts exited with 0.

## Cause
Ignoring was undone after the event, by the hunt's recheck. An ignored short run is only counted, so there was nothing to bring back, and a farm cannot recheck a finding that it does not know.

## Fix
Before it starts or submits a campaign, `hunt` runs each ignored finding on the build. It ignores the finding only if that shows its bug, or this very build has shown it.

## Test
`driver::rechecks::ignoring_a_fixed_bug_hides_no_short_run_that_has_its_symptom`, and `farm::hunting::ignoring_a_fixed_local_finding_hides_no_new_bug_on_a_farm`.

## Cost
Each ignored finding's plan, and if need be its variations, runs on one core first. A finding whose recheck cannot tell is no longer ignored, so its failures are listed as new.

**Review.** With half a fix, `--ignore` of the old finding hid nothing, and the hunt exited with 1.
