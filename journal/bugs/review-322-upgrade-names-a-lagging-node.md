# review-322: an upgrade that waited named a lagging node as the furthest

Found by a tester of the operator's tools.

## How it showed
Five nodes of 3b9bb35 were stopped in turn under load, so two lagged by more than the log is kept. The upgrade waited, as documented, but `status` listed one of those two among the logs to keep.
Following its advice never ended the wait. No data was lost.

## Cause
A node that could not compare its log with a longer one doubted every log that ended in that epoch, its own too.

## Fix
It doubts only logs that go further than its own. `status` prints the shortest of the nodes' lists.

## Test
`a_node_that_lags_in_the_last_chain_does_not_call_its_own_log_the_furthest` in `chainkv/fuzz/tests/schedules/upgrades.rs`, which keeps either history, and `an_upgrade_that_waits_names_no_log_that_is_itself_too_short`.
Both failed without the fix.

## Cost
None.

**Review.** The original case passes. In 39 upgrades from 3b9bb35, two nodes were stopped or killed early and lagged by various amounts, and some were wiped. Eighteen waited. `status` never named a lagging log, and following it once always ended the wait with the last write intact.
Disks from both sides of an old `recover` were not tried. No existing test changed.
