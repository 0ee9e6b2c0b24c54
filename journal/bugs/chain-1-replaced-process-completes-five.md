# A replaced process completed a quorum of five

Found by the outside check of the store's core.

## How it showed
Node 4 hung and was replaced. Nodes 0, 1 and the new 4 confirmed a transfer, and 0 and 1 were wiped. After a restart of the others, the old 4 resumed, and a chain formed without the transfer.

## Cause
Only running processes knew of a replacement, and only of its process.

## Fix
Each log keeps the last two *places* that quorums named for each node, and syncs a change before it confirms. A disk whose node has since been named in another place counts as blank among five.

What failed:
- A random ID for each directory. It takes a rollback past a wipe for a replacement, and five fault tests then waited for a person though a replica was intact.
- Naming only the chain's members. A node that confirmed a spare from outside the chain, and was left out of the next quorum, never learned of it.

Two machines with the same machine ID, path and peer address were one place, until [places-2](places-2-replacement-in-the-same-place.md).

## Cost
Disk format 4 and protocol 11. One more sync in a chain change that names a new place. Blank and replaced disks that make three wait for a person.

## Test
`a_replaced_process_is_known_after_all_others_have_restarted` and the two after it, in `chainkv/sim/tests/schedules/replacements.rs`.
The fault budget now counts a spare like a wipe. Without the fix, 120 core-seconds of hunting did not find the loss, nor did 20 random schedules.
