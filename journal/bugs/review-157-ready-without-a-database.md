# review-157: `/readyz` said yes for five seconds after the database had died

Found by the repeated audit.

## How it showed

The audit killed PostgreSQL, and the answer stayed 200 for 5.0 s (promise F45).

## Cause

It told of the last write, and not of the next.

## Fix

It waits for a sweep that begins after the request, and says how that ended.

## Test

`a_coordinator_outlives_its_database_and_is_ready_only_while_it_can_write` in `reprise/farm/tests/coordinator.rs`, which now demands 503 at once.

## Cost

An answer takes about a second. It adds no work to the database.

**Review.** The audit's case for F45 held on 38e112be.
