# tfarm-3: a running coordinator stayed on an old primary

Found by the outside check of the farm, at 4adc7149.

## How it showed
One standby was promoted while the primary and another standby went on. 20 s later a hunt ran on the old primary, and was lost with it.

## Cause
Timelines were compared only when a connection was made.

## Fix
Every host is asked after each commit, before that is acknowledged, and twice a second. A connection to an earlier timeline runs nothing more.
Asking only now and then would have left a window.

## Test
`a_running_coordinator_leaves_a_primary_that_goes_on_after_a_promotion` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
A commit waits for the slowest host that answers within a second (tfail-3 has numbers). One that falls silent holds commits up once, for a second.
A promotion that the coordinator cannot hear of stays unknown, so an old primary must still be stopped.
