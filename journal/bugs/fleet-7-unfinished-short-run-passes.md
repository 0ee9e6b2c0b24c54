# fleet-7: a short run that gave an error left no trace (also fleet-10)

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
A plan that the system refused ended a local hunt with 2, and passed on a farm. A short run over `--run-limit` was forgotten if its seed had an ignored failure.

## Cause
The error was held against the worker, or against the seed that the run followed. The next result cleared the first, and a seed has only one row.

## Fix
The search keeps the plan of a step that gives an error, and the lease's last piece carries it. It becomes a job, `Finish`, which other workers try. After three tries it is `unsupported` under its own ID. A run over a limit that leaves no plan ends the campaign with that error.

## Test
`a_short_run_that_no_worker_can_finish_is_unsupported_under_its_own_id` and `one_that_another_worker_finishes_is_not` in `reprise/farm/tests/database/undone.rs`. `a_short_run_that_the_system_refuses_is_no_pass` in `reprise/cli/tests/farm/troubles.rs`.

## Cost, and what is left
Such a run is made three times, and the hunt waits for that. If the executor itself is killed during a short run, its credit is spent elsewhere, but that plan is not known.
