# Every chain change waited for a node that damage kept from copying

Found by guided hunts of the clean store.

## How it showed
One misdirected write or flipped bit, and some restarts, stopped service for good. The first plan was full of echoes, which had nothing to do with it.

## Cause
A node whose next entry needs a damaged block applies nothing, and takes no more entries once its memory is full. It asks to be left out only if three other voters are ready.
With fewer, it was picked as a member or proposed itself, and never got the log. The members that waited for it took its backlog for an overload, so they did not propose again.

## Fix
A node that is both damaged and congested still counts for the quorum. It is a member only if the chain would otherwise be too short, and proposes only if it has the best log. Outside a chain, its backlog excuses no stall.
A member that was to copy from a damaged head also asked only that, and never got its snapshot. It now asks a sound node that is ahead of it, if there is one.

## Cost
A damaged node that is only busy may be left out of a chain sooner than its turn.

## Test
The four plans `damaged-node-*` in `chainkv/sim/regressions`.
