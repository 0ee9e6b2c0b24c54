# Planting leaks, and bugs in replication, leases, retries and liveness

## A leak in 1 seed of 100,000, without hunting 100,000 seeds

A checked seed cost about 0.65 core-seconds, so finding such a leak blind would take some 18
core-hours. The path needed odds that could be worked out, and a seed that could be found cheaply.

- *Two boot IDs that share their first four digits.* About 50 pairs meet in a run, which makes it 1
  seed in 1,300 by estimate: too common.
- *A coincidence acted on at boot.* The odds are exact, but the runs differ in their first events,
  which is the easiest case to locate.
- *A coincidence at boot, acted on later.* Chosen: a generator seeded by the boot ID modulo a
  million falls back on an address if that is zero.

First boot IDs follow from the seed by a few multiplications. Seeds below 2,000,000 gave 12 hits,
where 10 were expected. The lowest, 208452, was the only one of 20 neighbours that a hunt flagged,
at event 2,535 and 13.9 s. The rate of 1 in 120,000 is calculated, from 8.45 processes that back off
in a seed (20 seeds, from 2 to 14); it was not measured by a hunt.

## What the leaks showed

Each `Source` pattern was written before its leak was run, apart from `hash-map-order`'s. Traps named
the line for all eight leaks that they can see. Comparison caught the other six and named a true
handler each time, but at first:

- Nothing says that a difference comes from what an earlier run left in a static.
- For uninitialised bytes, the two sides are hashes of the whole event, so the message is not named.
- In one hunt of two, an order that depends on heap addresses went one way in all nine traced
  reruns, so its sides were bare digests. The other hunt showed both orders.
- A leak in a shared helper makes one finding for each handler that calls it.

The patterns are uneven: `static-cache`'s accepts the handler, and `static-counter`'s does not. They
were left as written, so `scripts/leaks` failed on two leaks until the reports improved. It passes now;
[locating-leaks.md](locating-leaks.md) says how.

## Bugs

Plans were written by hand from each bug's argument, which needs no failing seed and so works for
rare bugs too. Eleven of twelve worked at once. The first plan for `read-matched-by-number` restarted
two nodes twice and passed under 512 lucks, probably because clients leave a node that has failed
them. Restarting every node once, just after first boot, fails under 11 of 16.

Two ideas were dropped on paper as harmless. An acknowledgement from an old epoch names an index that
is committed anyway. Reading the clocks before the value changes nothing while one thread owns the
state.

Rates are in the headers, from seeds 0..200, which the clean build passes. Three bugs showed in none
of them; that bounds their rates only loosely, at about 1.5%.
