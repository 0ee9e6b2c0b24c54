# review-493: no chain forms when one recovered disk is left beside two absent ones

Found by a guided hunt of the clean store, on c5e7e733.

## How it showed
`liveness` failed in 9 of 227,103 short runs. In the shrunk one, two nodes crashed with an entry that had not committed, and the other three were recovered and served. Two of those then found damage and started blank, just as the absent nodes returned.
The blank nodes copied the one recovered disk, the absent nodes kept their own history, and no chain formed. Nothing was lost. The plan fails in the same way on bba2e3ed.

## Cause
A used disk gives its data up only for two disks that show that the recovery served, since [one looks like a stray disk](review-250-recovered-chain-loses-a-disk.md). Blank disks' copies do not count.
The protocol lists this among the cases that wait for a person. The simulated operator is meant to empty such directories, and did not here; why was not traced.

## Fix
See [the waits](../waits-for-a-person.md), which also has the cause.

## Test
Its plan is `one-recovered-disk-is-left.json` in `chainkv/sim/regressions`.

## Cost
None.
