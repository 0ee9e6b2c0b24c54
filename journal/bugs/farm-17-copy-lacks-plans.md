# FARM-17: Failing short runs beyond 2,000 replayed as passes

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A copy of a farm's campaign listed 2,670 failures. `replay` took the IDs of the last 670 for reference seeds, and exited with 0.

## Cause

The copy had only 2,000 plans, and no request gave the rest.

## Fix

A client fetches every plan, in pages, from `/v1/campaigns/ID/plans/FROM`. `replay` refuses a listed short run whose plan is missing, as it
may be from an older copy.

## Test

`a_copy_has_the_plan_of_every_failing_short_run` in `reprise/farm/tests/coordinator.rs`.
`a_listed_short_run_whose_plan_was_not_copied_is_not_replayed_as_a_seed` in `reprise/cli/tests/farm`.

## Cost

A request for each 200 plans. A client of the earlier version gets only the plans of findings' examples.

**Review.** A guided hunt whose worker was killed ended with every failing short run in its copy, and the three that were tried replayed.
