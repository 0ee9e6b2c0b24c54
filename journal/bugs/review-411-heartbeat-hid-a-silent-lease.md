# review-411: A heartbeat took away the warning of a hunt that passed without a failure

## How it showed

A worker with a failure that does not repeat was cut off until its lease expired. Then its heartbeats got through, but not the failure. The hunt exited with 0, with no warning
and `silent_leases` 0. Found by the reviewer of review-270's fix.

## Cause

The farm took any request that held an expired lease to mean that its worker had told all it knew. That is untrue of the heartbeat between two tries, and of a request that had no room for the failure.

## Fix

A request lists in `unsent` the leases with a failure that it leaves out. Such a lease is still awaited, and if it has expired, its campaign waits for the failure as for one that is owed.
A heartbeat that its failure has overtaken changes nothing, since the lease is no longer awaited by then.

## Test

`a_heartbeat_that_comes_after_its_lease_has_expired_keeps_the_campaign_from_passing` in `reprise/cli/tests/farm/blocked.rs`.

## Cost

Exchanges have a new field, `unsent`, which an older coordinator ignores. A proxy that looks for that field can tell these heartbeats from others, and if it refuses them the worker is cut off, as in review-farm-9.
If the worker dies with its spool after such a heartbeat, the campaign ends with an error.

**Review.** The original case exits with 2. But a heartbeat that its failure has overtaken does raise a debt, if the failure was recorded while the lease was open, and the lease then expired.
So a slow answer and then a stalled link made a hunt whose one failure was ignored, and on record, exit with 2, in 4 of 4 tries. bba2e3ed exits with 0. That is review-485.
Seven hunts with ignored failures all passed, with the right counts, under 67 kills and pauses of workers and coordinators.
