# verdict-3: `verify` said `fixed` without running the plans that had failed

Found by the outside check of the local command and its verdicts, at 38dd6d1f.

## How it showed
A partial fix also added a `sometimes!`. `verify` exited with 0, though the plan of a recorded seed still failed.

## Cause
Recorded seeds were expanded on the new build. Faults are aimed at a build's probes, so that gave other plans. Rechecks and the farm's own `verify` did the same.

## Fix
Recorded failures name their build, and that build expands them. A worker fetches such builds one at a time, and a user's command uploads those that the farm lacks.
`FixCheck::conclude` is now the only place that says `fixed`. It compares the runs with the database's total, so a missing build gives `inconclusive`.

Storing each sample's plans was considered and not built: earlier campaigns have none, and `verify` needs the build for the other seeds anyway.

## Test
`verify_runs_the_plan_that_a_seed_had_when_it_failed`, `a_recheck_runs_the_plan_that_a_seed_had_when_it_failed` and `no_fix_is_accepted_while_a_build_that_failed_is_missing` in `reprise/cli/tests/driver/rechecks.rs`. Every partial fix in `reprise/cli/tests/farm/evidence.rs` shifts the seeds too.

## Cost, and what is left
A recheck starts each build in its sample, up to 32, even if its first plan then fails. If one is missing, the recheck expands its seeds on the new build, with a note or a line in the worker's log.
