# fleet-5: a state directory's recheck displaced the farm's

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
A user's detached hunt added 5 failures to her 3. Her next hunt ran only the 3, and passed a partial fix.

## Cause
The farm took the submitted task and dropped its own. A standing hunt likewise took its owner's occurrences and dropped the branch's.

## Fix
`RecheckTask::merge` joins the two, and each gets at least half of the sample. A standing hunt has the occurrences of both its owner and its branch.

## Test
`a_hunt_rechecks_the_failures_of_its_state_directory_and_those_of_the_farm` in `reprise/cli/tests/farm/evidence.rs`.

## Cost, and what is left
The sample is still 32 failures.
