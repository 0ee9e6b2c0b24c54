# Two nodes stayed in a chain that never started

- **Found by:** hunts of the clean store, and the outside check of quorums (quorum-7).
- **Cause:** the forced CONFIRM named another process of one of the three serving nodes. So the two took that node's serving process for replaced, saw no quorum, and never proposed.
- **Fix:** a CONFIRM that begins a lineage names no processes. It makes no voter in the old lineage, and the new one has no earlier voter. Its members still give up their votes and record the places, so they are just as a restart would leave them, which was the manual's remedy.
- **Failed attempt:** after 2.5 s they left their chain, by raising their promises. The head then sealed its chain to add them, learned of the replacement from their reports, and had no quorum. A store that was serving stopped.
- **Tests:** `nodes_rejoin_after_confirming_a_recovery_that_never_starts`, which also refuses that attempt, and `regressions/members-of-a-chain-that-never-starts.json`, which failed under 15 of 33 lucks.
