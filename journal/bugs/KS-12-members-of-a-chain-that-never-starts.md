# Two nodes stay in a chain that never starts (open)

- **Found by:** hunts of the clean store, and the outside check of quorums (quorum-7).
- **Cause:** the forced CONFIRM names another process of one of the three serving nodes. So the two take that node's serving process for replaced, see no quorum, and never propose.
- **Failed attempt:** after 2.5 s they left their chain, by raising their promises. The saved plan went from 15 failures in 33 lucks to none, but it has a simulated operator.
  In a story without one, the head sealed its chain to add them, learned of the replacement from their reports, and had no quorum. A store that was serving stopped until that node was restarted. This was undone.
- **Left to try:** a process that learns that it is replaced gives up its vote, and the two leave only when all five would then be a quorum.
- **Test:** `known_issue_nodes_stay_out_after_confirming_a_recovery_that_never_starts`, which also refuses that attempt.
