# A replaced machine and two rolled-back disks lost a write

Found by reading the fix of [chain-1](chain-1-replaced-process-completes-five.md).

## How it showed
Nodes 0, 1 and the replacement of 4 confirmed a write. The first two were rolled back, and the old 4 booted in place of the new. A chain formed without the write.

## Cause
A replaced disk counted as blank. But the other four were used, so five were still a quorum.

## Fix
A machine that is known to be replaced counts as absent, as its process already did. `status` says `replaced_process`.

## Cost
An old machine that is put back needs `recover` if fewer than three voters run. So does a spare whose old machine was in a quorum since it last served.
Two tests demanded service in that state, which no node can tell from this one. They now demand the wait, and that `recover` loses nothing.

## What no rule can mend
In each case, the nodes hold the same bytes and hear the same messages as in another, in which they must serve with no order.

| Case | It looks just like |
|---|---|
| Every disk that knew of the replacement is also wiped or rolled back to before it. | A power cut, with at most two lost disks |
| Every machine that knew of a recovery is lost or absent, or could not note it outside a disk that is lost (quorum-1). | The same |
| The replacement is a block-level image with `node.toml.place` (places-2). | One machine's rollback |
| Five hung nodes are copied elsewhere (places-5). | A move of five. Demanding an order for moves would not help, since the five that resume hear nothing of it. |

Only a witness outside the machines, or a way to switch them off, could tell these apart.

## Test
`a_replaced_machine_that_boots_again_does_not_make_up_all_five`, in `chainkv/sim/tests/schedules/replacements.rs`.
