# Cores that stay with one search

## The problem

A farm spread a budget over every free core. Each process then replayed the same best plans, and ended before it had learnt anything. With `--first --budget 24` on 32 slots, chainkv spent 117 core-seconds on 290 short runs, where one slot spent 24 on 373.
A lease also went to whichever core of a worker woke first, so a warm process was often dropped while a cold one started.

## Options

| Option | Outcome |
|---|---|
| Leases of a minute | Rejected on paper. Shares even out only as leases end, so a newcomer on a small farm would wait that long. |
| Let a worker line up a second lease of the same campaign | Rejected on paper. On a worker of several cores, it goes to the first that is free, which is seldom the warm one. |
| **Few cores for a budget, a place kept between leases, and a pool of idle processes** | Chosen. |

A budget gets one core for each 30 s. At 60 s, ten core-minutes could hardly have their verdict in 90 s. No other value was measured.

## What it gains and costs

The Raft example with `vote-not-saved`, `--guided --budget 24 --no-shrink`, on one worker with 24 slots and eight shared, busy cores. There were three hunts on each side, both sides at once, and each side's hunts shared a corpus.

| | Before | After |
|---|--:|--:|
| Core-seconds | 24.3, 24.4, 24.1 | 24.1, 24.3, 24.2 |
| Short runs | 3,782, 4,421, 4,006 | 6,007, 5,749, 5,748 |
| Failures | 118, 104, 63 | 140, 171, 132 |
| Seconds until the verdict | 14, 11, 12 | 34, 32, 30 |

So the same budget finds about half as much again, and a small one takes up to 30 s where it took a few. The three parts were not measured apart, and nor was a farm with more users than cores.
A hunt with no budget is not narrowed. It gains only from the pool.
