# A damaged node neither rejoined nor was mended

Found by guided hunts of the clean store. 9fe8da5a has it too. A narrower case is still open.

## How it showed
After a misdirected write and two rival proposals, four nodes served and the fifth said `slow: disk` for ever. See [the plan](../real-bugs/a-node-never-rejoins.plan.json).

## Cause
The damaged node's own proposal had the higher epoch, but the other one started. A node gives its data up only once the newest chain that it has promised serves without it, and that chain never would.
It also saw four others serve, took that for its turn, and called itself slow. No chain is proposed for a slow node, so its promise stayed the highest.

## Fix
A node that the others already serve without does not ask to be left out. It rejoins under a higher epoch, takes its turn, and is mended. The rule for giving data up is unchanged.

## Still open
If its damage also keeps it from catching up, no chain is proposed for it either. It stays out until the chain changes for another reason.
To let it give its data up beside an older chain would weaken the rule that keeps three copies, so that was not tried.

## Cost
Two more chain changes before such a node is mended.

## Test
`a_damaged_node_is_mended_though_it_has_promised_a_chain_that_never_started`, and the plan `damaged-node-outbids-the-chain` in `chainkv/sim/regressions`.
`such_a_node_is_mended_though_its_damage_keeps_it_from_catching_up` is expected to fail.
