# review-331: the last failures of a killed hunt were in no finding

## How it showed
A killed hunt had 1,424 failing seeds on record, and its finding listed 62 fewer. With a rare bug left in one of those, `verify` said `fixed`, and the next hunt said `gone`. Found by a tester of the `reprise` command.

## Cause
Failures are saved five times a second, but findings up to 30 s apart. `verify` and rechecks read only the findings.

## Fix
A finding's seeds now include every failure with its symptom that an unfinished campaign has saved, which also covers a hunt that still runs.
A symptom may have had no finding yet. So a new hunt and `verify` first write the findings of any killed campaign that lags, and say so if its build is gone.

## Test
`driver::rechecks::failures_that_a_killed_hunt_had_yet_to_list_are_run_again`.

## Cost
The first hunt or `verify` after a kill starts the killed hunt's build once. A copy of a farm's campaign that still runs has only the failures that the farm had listed when it was copied.

**Review.** The case now holds. After a killed hunt, also one of 3b9bb35, a real fix was `fixed` and then `gone`, and the unchanged build was `not_fixed`.
