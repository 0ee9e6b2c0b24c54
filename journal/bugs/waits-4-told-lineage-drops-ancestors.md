# An edited lineage was saved, and a recovery forgotten

- **Found by:** the outside check of the store's fixed waits. [The fix of KS-14](KS-14-disk-misses-ten-recoveries.md) brought it.
- **How it showed:** a node that had missed ten recoveries rejoined, and did not note the eighth ancestor. It later completed five in that lineage, and a transfer was paid twice.
- **Cause:** its peers told it of its own lineage in that ancestor's slot. It saved what it was told, and passed it on.
- **Fix:** that fix is undone.
- **Why it is safe:** a lineage is made once and only copied, so each ID again has one list of ancestors. A machine that lists only eight still refuses five in a ninth, because `node.toml.served` names a lineage that the ninth does not descend from.
- **Rejected:** mending the list from a later heartbeat, or merging lists. A receiver cannot tell an edited slot from a true one, or where in the order it belongs, and a wrong order takes a descendant for an ancestor. The released program would save the edit in any case. The ancestor needs a field of its own, and so a new protocol.
- **Cost:** KS-14 is open again.
- **Test:** `a_machine_that_missed_ten_recoveries_notes_the_same_ones_as_the_others`.
