# A node that seemed sealed for a recovery never followed it

Found by a hunt.

## How it showed
Three nodes were recovered while the other two were cut off. One of the three was then rolled back to the fork, and heard from the two before they gave their data up. All five ran, and no chain formed. Nothing was lost.

## Cause
Its log ended at the fork, and the old chain had raised its promise. So it took itself for a node that the recovery had sealed, which only ever follows in place.
But the route that it had heard was newer than the recovery's epoch, so it did not fit, and no other rule was tried.

## Fix
That rule applies only if the node fits. Otherwise the usual ones decide.

## Test
`chainkv/sim/regressions/sealed-node-hears-of-a-rival-chain.json`, and `zoo/sealed-node-never-follows`.

## Cost
None.
