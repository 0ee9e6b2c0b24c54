# FARM-26: A hunt that began during a failover gave up

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

It exited with 2 after 30 s, although a coordinator answered that its database was away.

## Cause

Only a success showed that there was a farm at that address.

## Fix

Any answer of a coordinator does.

## Test

`a_hunt_that_begins_while_the_database_is_away_waits_as_long_as_any` in `reprise/cli/tests/farm`.

## Cost

None.

**Review.** Its script holds again after the review's changes. No other attack was run.
