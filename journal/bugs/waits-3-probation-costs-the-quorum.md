# Probation turned two failures into a lasting outage

- **Found by:** the outside check of the store's fixed waits. [The fix of KS-26](KS-26-crashing-tail-is-taken-back.md) brought it.
- **How it showed:** one node was dead, and another was well again after four crashes. A third died, and writes stopped for good.
- **Cause:** a restarted node has no vote until it joins. Once it was needed, no quorum was left to admit it.
- **Fix:** probation for crashes holds only while the chain has four members without the node.
- **Why it is safe:** probation decides only whom to pick, and every set is still checked for a quorum. The head and its proposal count the same members, so it does not ask for a node only to leave it out.
- **Cost:** while another node is down, one that keeps crashing stops writes as often as before KS-26.
- **Still open:** two of the four die at once during the probation, of up to 8 s. Nothing is lost, but service needs all five or an order. Any wait before a join has that risk, unless a node can gain a vote outside a chain, which needs a new protocol.
- **Tests:** `a_chain_of_three_takes_back_a_node_that_has_kept_crashing`, and the two `known_issue_` tests in `chain_changes.rs`.
