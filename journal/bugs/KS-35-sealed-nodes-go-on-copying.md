# Nodes that had reported copied on, so a chain change began again

- **Found by:** a hunt of the clean store. Writes stopped for 6.6 s on slow disks.
- **Cause:** they copied from the node that was being left out, and so passed the log that they were to confirm.
- **Fix:** until the CONFIRM, a node copies no further than the proposer and the sealed nodes that are not slow. That ends when the proposer gives up or falls silent.
- **What it uncovered:** one of the 240 stories of a lossy node then stopped writes for 3.8 s. That node, though it called itself slow, overtook a sound proposer that it had not heard. Nodes now ignore such a seal.
- **Tests:** `a_node_that_has_reported_copies_no_more_from_one_that_is_left_out`, and the plan of this name in `regressions`, which failed under 2 of 33 lucks. `member_ahead.rs` now loses a sealed node's report, which still needs the restart.
