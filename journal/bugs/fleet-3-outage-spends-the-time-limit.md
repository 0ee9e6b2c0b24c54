# fleet-3: an outage spent a hunt's time limit

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
PostgreSQL was down for the 35 s of a hunt, which passed on 5 of 200 seeds.

## Cause
The limit was held against all the time since the first lease.

## Fix
`Progress::served` advances only when a worker that holds one of the campaign's leases is heard. It leaves out the time before the farm last resumed, and all but 5 s of a worker's silence. Shrinking's `time_left` reads the same clock.

At first a lease that waited for a core counted too, so on a crowded farm hunts passed with no short run; the outside check of the fix found that. An exchange now lists its `waiting` leases.

The time that pieces report was no better a clock: a paused executor counts its pause.

## Test
`time_in_which_no_worker_serves_a_hunt_is_not_spent` in `reprise/farm/tests/database/undone.rs`. `a_hunt_whose_time_is_up_does_not_end_on_a_seed_that_no_worker_began` used a silent worker to spend the limit. Its worker is now heard once before it dies, and the test asserts that the time is up.

## Cost, and what is left
A hunt with `--seconds` can take longer than that by the clock. Each silence of all its workers can still cost it 5 s. A campaign that is running during the upgrade gets its whole limit again.
