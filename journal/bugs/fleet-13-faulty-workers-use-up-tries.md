# fleet-13: two faulty workers used up a recheck's tries

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
4 of 12 rechecks were given up, and a sound hunt exited with 2.

## Cause
A job avoided only the last worker that had failed, and every error counted as a try.

## Fix
A job remembers each worker that failed. A piece says whether the build ever answered; if not, the try counts only once every live worker has failed.

## Test
`workers_that_cannot_start_a_build_use_up_no_tries` in `reprise/farm/tests/database/undone.rs`.

## Cost, and what is left
Each job asks its build for the catalog first, as leases of seeds did already.
