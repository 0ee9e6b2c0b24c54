# A proposer did not see a copy from another lender

- **Found by:** a guided hunt of the clean store. Changes of timing then hid it from its plan.
- **Cause:** a proposer counted only what it sent itself as progress. It gave up every two seconds while an awaited node copied from another.
- **Fix:** such a node repeats its report in each tick in which its copy has moved on. An older proposer ignores that.
- **Rejected:** the heartbeat's `copy_rate`, which begins two seconds late and outlasts a stuck copy by four.
- **Test:** `a_proposer_waits_for_a_member_that_copies_from_another_node`.
