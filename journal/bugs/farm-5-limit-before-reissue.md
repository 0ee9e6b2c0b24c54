# FARM-5: A limit kept a dead worker's seeds from being issued again

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A worker found a failure and was destroyed. The hunt spent its budget on later seeds, and passed.

## Cause

A campaign with an ending offered no seeds at all.

## Fix

A campaign keeps a mark: the end of its highest checked or lost seeds. After a limit it still issues the seeds below the mark, drains only
the leases above it, and finishes when none is left. `farm audit` reports a gap below it.

## Test

`the_seeds_of_a_dead_worker_are_checked_although_the_budget_is_spent` in `reprise/farm/tests/database`.

## Cost

A hunt may go on past its limit for as long as its leases take, and waits for a worker if it has none.

**Review.** A hunt of two seconds with a seed over the run limit waited for that seed, and exited with 2.

**Review.** With its worker paused, or its executor killed, the failing seed was checked after the time limit. After SIGTERM it was not: see [review-150](review-150-stopped-worker-skips-a-seed.md).
