# A new chain waited for a node that lacked a few long entries

- **Found by:** a hunt of the clean store. Writes stopped for 4.7 s on a thin network.
- **Cause:** `join_lag_entries` counted only entries, even if the node needed a whole snapshot.
- **Fix:** the proposer also measures the bytes in its own log, or state. It allows 512 for each entry of the setting, or what the node copies in a second.
- **Cost:** such a node joins by one more chain change.
- **Tests:** `a_new_chain_does_not_wait_for_a_node_that_lacks_a_few_long_entries`, and the plan of this name in `regressions`, which failed under 3 of 33 lucks.
