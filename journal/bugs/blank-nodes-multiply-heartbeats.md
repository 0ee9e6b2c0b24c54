# Blank nodes multiplied their heartbeats until memory ran out

Found by a large guided hunt that was looking for another bug.

## How it showed
Two first boots had each been cut short, so all five disks were empty, and of two lineages. The network repeated and reordered messages. The run passed a gigabyte within 18 simulated seconds. No data was involved.

## Cause
An empty node follows whichever lineage its peers' heartbeats favour, and late ones can send it to and fro. Each change sent a heartbeat to all four peers, which could each change in turn.

## Fix
A node announces at most four changes a tick, and the next tick's heartbeat tells the rest. Announcing none would also work, but would slow every first boot and wipe, and move the luck of every plan.

## Test
`chainkv/sim/regressions/blank-nodes-multiply-heartbeats.json`. It was not shrunk.
