# A damaged `node.toml.served` keeps a node from starting

Found by the outside check of the fixes of quorums. **Still open.**

## How it showed
With zeros in that file the node exits with status 2, and says to copy another node's. After a power cut the whole cluster waits for it. Nothing is lost.

## Cause
The file is the only record of the machine's last lineage that outlasts its data, and it has no second copy.

## Why it stays
Two small fixes were weighed, and neither was built. Ignoring the file lets the machine help to undo a recovery. Starting with an unknown lineage still waits after a power cut, and then leads the operator to `recover` instead of the safe remedy.

## Test
`known_issue_a_node_with_a_damaged_note_of_its_lineage_starts`, in `chainkv/server/tests/processes/machines.rs`.
