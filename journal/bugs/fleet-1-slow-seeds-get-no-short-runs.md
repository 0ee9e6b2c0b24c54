# fleet-1: a farm made no short runs once a seed took 15 s

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
With seeds of 30 s, a farm's hunt passed with no short run, while the same budget failed locally.

## Cause
A lease is drained after 15 s, or to make way. Its unspent credit for short runs was forgotten, and so was that of a worker that died.

## Fix
Every piece says how much CPU time of short runs its lease has left. Whatever closes the lease turns that into a job, `ShortRuns`, which comes before the campaign's next seeds and competes as seeds do. It is drained in the same way, so shares still adjust within 15 s.

Not draining short runs was rejected: a seed of 30 s would hold its core for five minutes. A counter in the campaign, carried by the next lease of seeds, would have needed leases with no seed, and a second way to count tries.

## Test
`short_runs_that_a_lease_leaves_come_before_more_seeds` and `so_do_those_of_a_worker_that_dies` in `reprise/farm/tests/database/undone.rs`.

## Cost, and what is left
A row in `jobs` for each drained lease. With the same budget, a slow system gets fewer reference seeds, as it does locally.
