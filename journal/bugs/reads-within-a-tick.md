# A tail whose reads took 100 to 250 ms was never dropped

Found by a guided hunt.

## How it showed
The tail's reads took 217 ms each. Clients' reads were that slow for as long as the fault lasted.

## Cause
Nodes time their disks only when one of them doubts its own. The tail did so only if a tick found a lookup that was a whole tick old.

## Fix
It doubts its disk at the age from which a read counts as slow: four times `slow_ms`.

## Test
`chainkv/sim/regressions/tail-reads-take-less-than-a-tick.json`, and `zoo/reads-within-a-tick-are-never-doubted.patch`.

## Cost
While the tail's lookups take 100 to 250 ms, each node makes up to 32 more reads a second.
