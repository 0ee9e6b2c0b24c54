# review-486: no heartbeat is sent while a dead worker's failure gets no answer (open)

Found by the tester of review-410's fix.

## How it showed
A worker was killed and restarted, and a proxy swallowed the failure in its spool. With `--lease-life 5` and two coordinators, the lease expired, the seed passed elsewhere, and the hunt exited with 0 and a warning.
With the default life it did not pass, in three runs. bba2e3ed passes with either.

## Cause
`Courier::deliver` sends its heartbeat only once the request has failed, which takes 6 s for each coordinator.

## Fix
None was tried. The call could be wrapped in `with_heartbeats`, but such a heartbeat can be overtaken, and a dead worker never takes it back ([review-485](review-485-late-heartbeat-breaks-a-campaign.md)).

## Test
`nor_do_those_for_the_spool_of_a_dead_worker` in `reprise/cli/tests/farm/blocked.rs`, which is expected to fail.

## Cost
None.
