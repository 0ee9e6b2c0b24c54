# Two heads took turns at chains that could not start

Found by the outside check of the store's remedies.

## How it showed
Links of two nodes failed, and the other three stayed connected. No write succeeded for 16 to 30 s of 30.

## Cause
Each of the two reached a bare quorum in which one link was missing, and made that its chain. A member of a new chain calls itself healthy for a while, so the others did not propose.

## Fix
A node that reaches only two others, which do not hear each other, leaves proposing to the rest. That excuse ends after 2.5 s, like all others.
A chain that must be padded takes linked nodes first.

## Why it is safe
Only who proposes and whom it picks have changed. Any node may propose, and any three of a quorum may be the chain.
If three nodes are connected, one that reaches three others reaches two of them, and so has a whole chain to pick.

## Cost
Where no three nodes are connected, a proposal comes 2.5 s later.

## Test
`two_nodes_do_not_take_turns_at_chains_that_cannot_start`, in `chainkv/sim/tests/schedules/lasting_faults.rs`.
