# A sound member was dropped for a few long syncs

Found by a hunt of the clean store.

## How it showed

With no fault, 1 of 6,000 seeds dropped a member for a slow disk ([proving old bugs](../proving-old-bugs.md)). Neither the seed nor its profile was kept.

## Cause

That seed was not found again, so this rests on near misses. `0eecbd9` was made to fail once a node had counted as slow for 1.2 of the 2 s, in a profile with slow jobs, a short `stall_ms` and no faults.
Seed 1543 did. One node had two syncs of 500 ms, from the tail of the simulator's distribution, with quick ones between. Ticks sample time and not syncs, so the two made five slow ticks in a row, and eight drop a node.
A later store showed the same with three syncs of 60 to 100 ms. Jobs played no part in either. Slow lookups were the other suspect, but 400 seeds with slow reads and small caches never came near.

## Fix

A disk that has had fewer than eight slow syncs, and a quick one in the last 1.5 s, must be slow for 4 s. One whose syncs are all slow, or that is throttled and so has many slow ones, is judged as before.
Enough bad luck can still do it, since it cannot be told from a bad disk.

## Test

Two rows of `each_incident_gets_its_verdict_in_time`, in `chainkv/core`. In one, five long syncs got the node dropped before the fix. In the other they go on, and it must be dropped still.

## Cost

A disk that mixes a few long syncs with quick ones is dropped after 4 s instead of 2.
