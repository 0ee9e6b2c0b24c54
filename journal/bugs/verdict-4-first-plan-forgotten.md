# verdict-4: a finding was closed while its first plan still failed

Found by the outside check of the local command and its verdicts, at 38dd6d1f.

## How it showed
A common bug joined a rare one's finding, and gave it a new plan. After the common bug's fix, `verify` said `fixed`, and the next hunt passed.

## Cause
`verify` and rechecks took only the latest shrunk plan.

## Fix
`Evidence` has every distinct plan of every occurrence, and `verify` runs them all. A recheck runs up to 32 earlier shrunk plans, always with the first.

## Test
`verify_runs_the_earlier_plans_of_a_finding` and `a_recheck_runs_the_first_plan_of_a_finding` in `reprise/cli/tests/driver/rechecks.rs`. Their first form assumed that shrinking resets a plan's lot. It does not, so they now edit the stored plan.

## Cost, and what is left
One short run for each earlier plan.
