# fleet-4: after twenty hunts, a recheck ran no recorded failure

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
Twenty CI jobs met a finding only in their rechecks. A job on a partial fix then ran 0 of its 5 failures, and passed.

## Cause
The farm read only the latest 20 occurrences, even if they had no failure.

## Fix
It reads the summaries of all, and then those occurrences that have failures, until it has 32 different ones. A seed that has failed on many builds counts once until all others are in.

## Test
`hunts_that_add_no_failure_make_the_farm_forget_none` in `reprise/farm/tests/database/branches.rs`. `seeds_that_fail_on_many_builds_do_not_crowd_an_older_failure_out_of_a_recheck` in `reprise/cli/tests/driver/rechecks.rs` guards the new choice.

## Cost, and what is left
A submission reads a summary and a campaign's row for every occurrence of its owner's findings, outside the write lock.
