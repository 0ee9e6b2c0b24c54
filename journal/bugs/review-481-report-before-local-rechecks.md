# review-481: `report` passes a farm's campaign before local findings are rechecked (open)

Found by the tester of review-334's fix.

## How it showed
Ctrl-C while the client rechecked a local finding gave exit status 2. `report` then said `passed`, although the finding still failed. After `hunt --resume` it said `failed`. A detached hunt does the same.

## Cause
The farm knows nothing of a state directory's findings, so the client rechecks them after it has copied the campaign. `report` runs nothing, and the copy records only rechecks that fail.

## Fix
None was tried. The copy would have to record the rechecks that pass too, and be `incomplete` without them.

## Test
`a_report_does_not_pass_before_the_local_findings_are_rechecked` in `reprise/cli/tests/farm/troubles.rs`, which is expected to fail.

## Cost
None.
