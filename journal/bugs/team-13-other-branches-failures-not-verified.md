# team-13: the farm closed a finding without its failures on another branch

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
Six seeds failed on a topic branch. After a partial fix on main, the farm closed the finding on both.

## Cause
It verified with the followed branch's failures alone, and applied the verdict to all.

## Fix
It verifies with every branch's, and records which it covered. Hunts still recheck the rest.
A topic branch may have a profile that main refuses. That does not block main's fix: the finding then stays open on the other branches.

## Test
`the_farm_closes_no_finding_while_a_plan_that_failed_on_another_branch_still_fails` and `failures_that_only_another_branch_can_run_stay_open_there_and_do_not_block_a_fix` in `reprise/cli/tests/farm/evidence.rs`.

## Cost, and what is left
The farm's verdicts of layout 10 cover nothing. Those findings stay closed, but each hunt runs up to 32 of their failures until its user verifies them.
