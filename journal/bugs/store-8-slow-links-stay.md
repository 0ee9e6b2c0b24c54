# STORE-8: one slow link, or two nodes with slow links, set the pace for good

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

With 400 ms each way between two neighbours, or 200 ms on all links of two nodes, writes took 0.65 or 1.3 s, and the chain never changed.

## Cause

Each node reported only its second longest round trip. One slow link never shows in that, and with two far nodes all five report a long one.

## Fix

Heartbeats carry all four round trips, so each node sees all ten links (`health/round_trips.rs`). The usual round trip is the longest among the best three nodes.
Each node picks the same largest set with no slow link, and declares a slow link if it is not in it. Of two ends, a member of the last chain stays.
Load must not change the chain, so [time in its queues is left out](review-links-74-load-hides-slow-links.md).

## Test

`slow_links::*` in `chainkv/fuzz/tests/schedules`, for every pair of places in the chain. With no three nodes near each other, the chain must stay.

## Cost

The chain has four or three members while such links last. A cluster that has two nodes over 100 ms away on purpose must raise `slow_ms`. Heartbeats have five more numbers, in protocol 7.

**Review.** Under heavy writes a slow link was not noticed, and kept the chain changing: [review-74](review-links-74-load-hides-slow-links.md). With no fault, on a machine with four times as much work as cores, the chain stayed for 90 s.
