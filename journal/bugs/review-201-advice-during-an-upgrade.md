# review-201: `backup` and `status` gave misleading advice during an upgrade

Found by a review of the fixes that followed the audit.

## How it showed
The new program's `backup`, run against a healthy cluster of 3b9bb35, said to see `chainkv status`, which found nothing wrong, or to salvage a lost cluster.
And while an upgrade waited for an operator, `status` began by saying that a chain "should form soon", or by pointing to `recover`, which refuses then.

## Cause
Nodes of another protocol are as silent as dead ones, and the advice named only the latter. `status` explained the wait after its general advice, and not in its place.

## Fix
`backup` says to use the program that the nodes run, or `--salvage` if that has no `backup`. It still refuses, since it cannot show such a copy to be complete. `status` gives only the advice about the wait.

## Test
`what_is_left_of_a_dead_cluster_is_saved_and_restored_only_under_a_flag` in `chainkv/server/tests/processes/backups.rs`, and `an_upgrade_that_waits_gives_no_other_advice` in `chainkv/server/src/report.rs`.

## Cost
None.
