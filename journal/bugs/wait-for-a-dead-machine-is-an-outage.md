# A documented wait was reported as an outage

Found by hunts of the clean store. 9fe8da5a has it too. It was a false alarm of the store's `availability` check.

## How it showed
"Writes stop though a quorum is well", for over 17 s. The plan shrinks to three crashes, and a spare for one of the crashed machines.

## Cause
Two voters were left, and the spare had never served. All five nodes named the wait `replaced_process`, as [the protocol](../../docs/chainkv/protocol.md#what-is-promised) says they must.
The check knows that wait, and judges it by heartbeats. But it read those only once a process had run on a replaced machine, and this machine was down when it was replaced.

## Fix
It reads them once any machine has been replaced. Which waits count as documented is unchanged, and `liveness` uses the same rule.

## Test
The plan `spare-replaces-a-dead-machine` in `chainkv/sim/regressions`.
