# `durability` raised a false alarm when a replaced machine started a recovery's chain

Found by a guided hunt, once in 20,000 short runs.

## How it showed
"Acknowledged write erased", for a write that the operator had wiped from all four members before a `recover`.

## Cause
The check stops demanding such writes when the new lineage's chain starts. That chain's head had just been replaced by a spare, and the check was not told of its START.

## Fix
It is told of every START, and audits the intact replicas then as usual.

## Cost
None.

## Test
`chainkv/sim/regressions/replaced-head-starts-a-recovery.json`.
