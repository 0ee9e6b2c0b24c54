# An empty replacement completed five, and the intact replica then destroyed the only copy

Found by the outside check of the store's remedies.

## How it showed
Nodes 0, 1 and 4 confirmed a transfer. Node 0 came back rolled back, 1 empty, and 4 stayed off. The operator started 4 on a new machine, and a chain formed without the transfer.
When the old machine was put back, it cut the transfer off. If it had checkpointed it, it stayed out, and `status` named no wait.

## Cause
"All five nodes include the intact replica" holds only for the five machines that served. Only a used disk in its old place was checked for that. The returning node then took the others' commit for proof.

## Fix
1. A node counts as absent while another of its machines may hold more (`lacks_machine`, in `quorum.rs`). `status` says `replaced_process`.
2. A used disk that five went on without sets its data aside before it replaces any (`last_copies.rs`).

## Why it is safe
The first rule only refuses quorums. It lets the other machine go once this place was named later, and some log has a START later than the other's last naming. The voters that named this place knew of the other's last chain, so that START follows all that it committed.

For the second: every disk in a quorum of five promises its era before the START. So a disk that hears of a START from an era that it never promised was not among them. A mere laggard was, and pays nothing.

| Attack | Result |
|---|---|
| The replacement is named for a chain that never starts | No log has a later START, so it waits. Asking only for the latest name would lose the write. |
| Two rollbacks, and four used disks | It waits. That is why one new machine is enough to wait for. |
| A former machine that has lost its `.place` | A third place was named after its START, so it waits. |
| A power cut, and two disks lost in their places | It serves: every machine is present. |
| A `recover` names the replacement, and is cut short | The five may go on with no second order. The second rule keeps the old machine's data. |
| The new machine has an **old copy** of the intact directory | **Still open.** It looks just like a directory that has moved, which must serve. The second rule keeps the write. |
| In that case, the intact node restarts between hearing of the START and setting its data aside | The doubt was only in memory. [Fixed later](five-1-missed-start-is-forgotten.md), with no new format. |

## Cost
With fewer than three voters, a new machine needs `recover`. So does a lost disk that held the node's `place` file.
A disk that was rolled back past a restart of all five, and needs a snapshot or loses a request, first duplicates its data. A person must delete that.

The simulation's `liveness` and `availability` now allow `replaced_process` for a spare that has not taken over.

## Test
`an_empty_replacement_does_not_make_up_all_five` and those after it, in `chainkv/sim/tests/schedules/replacements.rs`.
