# team-1: the farm announced a partial fix, having run no recorded failure

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
After 20 more hunts of main, a partial fix passed CI, and the farm posted `fixed`.

## Cause
As in [fleet-4](fleet-4-twenty-hunts-forget-the-failures.md), and the worker checked completeness against what it was sent. It got no forerunners or earlier plans, and only 2,048 failures of a lone campaign.

## Fix
The farm reads the same `Evidence` as a state directory, and concludes by the same `FixCheck`. Beyond 4,096 failures or 8 MiB, every occurrence gets an equal share, and the fix says how many were not run.

## Test
`hunts_that_add_no_failure_make_the_farm_forget_none` and `a_fix_is_verified_with_4096_failures_of_a_lone_campaign` in `reprise/farm/tests/database/branches.rs`.

## Cost, and what is left
The coordinator reads the finding's whole history for each commit that it verifies.
