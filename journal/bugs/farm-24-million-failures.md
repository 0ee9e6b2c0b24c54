# FARM-24: a campaign that stopped at a million failures said `finished`

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed
`--seeds 0..1200000` gave `"status": "finished"` with 1,015,625 seeds checked. By reading, ten million ignored failures gave exit status 0.

## Cause
The client took every ending but two for a goal that was reached.

## Fix
Only "complete" and "reached its limit" are `finished`. Any other ending is `stopped`, its reason is kept with the copy, and the common verdict never passes it.

## Test
`a_campaign_that_stops_for_too_many_failures_has_not_finished`, in `reprise/cli/src/farm/connection.rs`.
That tests one function, so `a_hunt_that_is_stopped_by_too_many_ignored_failures_does_not_pass`, in `reprise/cli/tests/farm/troubles.rs`, runs a whole hunt.
Both fail if that ending counts as finished.

## Cost
None.

**Review.** The rule for endings was read, and no way to pass was seen. The script was not run again.
