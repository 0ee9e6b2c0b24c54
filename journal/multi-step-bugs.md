# Bugs of many steps

**Problem.** [The first guided search](guided-search.md) missed `boot-keeps-longer-stale-log` in 3,000
core-seconds and `only-members-confirm` in 16,000.

**Why, as far as we could tell.** The first needs a snapshot installed on a node whose log is stale but
*longer*. Its probes are those of any snapshot, so the search could not tell that state from the usual one.
And it needs a power cut within a few calls of one probe, which by our reckoning about one branch in fifty tried.

**How designs were compared.** One build had 12 zoo bugs and 12 new mutants, each behind a switch, all
on at first. A failure was put down to a bug by trying each switch alone; that switch went off, and the
expedition carried on. So one expedition timed every bug. Each drew its parameters at random. That
harness was not kept. Figures are core-seconds a find, with the finds in brackets; compare within a table only.

## What was tried

*Rate* is the finds of the harder bugs for the CPU time, where 1 is the mean of the round. Differences under
about 0.2 are noise. Round 1 had 192 expeditions of 75 s, and round 2 had 64 of 330 s.

| Change | Rate in round 1, with : without | In round 2 | Kept |
|---|--:|--:|---|
| Standings: at a probe, how many nodes are ahead by each number in `describe_node` | 0.85 : 1.28 | 0.93 : 1.25 | pointed |
| The same, but only whether any is ahead | 0.89 : 1.28 | 0.87 : 1.25 | no |
| The same, with all of a node's numbers as one feature | 0.95 : 1.28 | | no |
| Pairs of probes on one node, with anything between | 1.04 : 1.00 | 1.03 : 0.96 | no |
| Pairs of probes on any nodes | 0.96 : 1.00 | | no |
| Three branches in ten strike the node at the probe | 1.02 : 0.96 | 1.06 : 0.97 | pointed |
| Relays, in which a minority returns as another leaves | 0.95 : 1.05 | 0.97 : 1.04 | pointed: on easier bugs, 1.27 : 0.83 |
| All sizes at their smallest at once | 1.00 : 1.00 | 0.99 : 1.01 | pointed |
| Dropping a parent's faults less often | 0.93 : 1.08 | 0.95 : 1.07 | pointed |
| Not counting a feature that a child merely inherits | 1.02 : 0.97 | 0.91 : 1.15 | no |
| Branching from the run with the most rare features just before | | 1.01 : 0.98 | no |
| Counting jobs and boots in the cost of a branch | | 1.00 : 1.00 | no |
| Dropping what a parent did after the moment more often | 1.08 : 0.93 | | no |
| No `states` | 1.03 : 0.97 | | no |
| The rarest of 64 features, not 16 | 0.95 : 1.05 | | no |

The guess was that better signals and better aim would help every bug. **No change did.** What they did was move
the effort. The five that were kept, with two that were not, found the longer stale log in all of 7 expeditions, at 145 core-seconds
a find, where the old search had none in 14 of 330 s. Which are needed is not known; standings gave 7 finds
in 25 expeditions, against 1 in 20.

Length was the one general gain. The old search, on one machine:

| Expeditions | `retry-in-new-session` | `torn-header-not-mended` | `loan-resumes-after-gap` | `session-named-by-boot` | `lease-wait-by-applied-chain` |
|---|--:|--:|--:|--:|--:|
| 24 of 60 s | 704 (2) | 343 (4) | 1,422 (1) | 154 (8) | 146 (8) |
| 14 of 330 s | 230 (11) | 115 (14) | 295 (9) | 167 (13) | 77 (14) |

So expeditions are now up to three times as long. The price is that a farm's lease may hold a core for eight minutes.

A run costs about 10 ms, of which first boots are 6%, the calm 12%, the final checks 14% and checkpoint jobs 21%.
No one part seemed worth cutting.

## One style or two

`d31b5e9` used the five changes in every expedition. Against the old search, 32 trials of 290 s each:

| | Old | `d31b5e9` |
|---|--:|--:|
| `boot-keeps-longer-stale-log` | 9,056 (1) | 728 (11) |
| `restarted-node-votes` | 5 (32) | under 0.5 (32) |
| `lease-wait-by-applied-chain` | 175 (27) | 146 (29) |
| `copying-clears-blank` | 120 (28) | 146 (28) |
| `torn-header-not-mended` | 172 (30) | 414 (17) |
| `loan-resumes-after-gap` | 463 (16) | 1,071 (8) |
| `session-named-by-boot` | 156 (27) | 498 (16) |
| Five of the harder mutants | 57 to 2,988 | 1.3 to 1.8 times as much |

It lost: 1.25 times the cost, as a geometric mean over the eleven harder bugs. But it loses by up to three times and wins by
twelve. So it became the *pointed* style of 35% of expeditions, which by these figures costs any bug at most
a third more, and finds the stale log five times sooner. That mixture was reckoned, not tuned.

## Why `only-members-confirm` was still missed

Its steps were counted by temporary counters, in runs with only that bug. Each needs the one before.

| A proposer that a later chain has overtaken… | Old, 27,000 runs | Pointed, 248,000 | With one gauge favoured, 207,000 |
|---|--:|--:|--:|
| takes a report | 223 | 4,442 | 3,841 |
| picks a chain | 6 | 382 | 508 |
| picks one that leaves a reporter out | 0 | 54 | 240 |
| starts it | 0 | 0 | 0 |

Pointed search gets to the second step seven times as often, but the counts grow only in step with time: nothing
takes hold. There are some 7,300 standings, so each rare one gets a handful of branches, and every further
step seems to take hundreds. Spending nearly half of the branches on the promised epoch or the log's epoch alone, chosen
by hand as a best case, did not get there. Nor did adding damage to the standings, which half of the
middle column had. Both were dropped. One archive shared by all cores is the next thing to try, but a seed would then no longer
stand for its expedition. [It was found in another way](divided-clusters.md).

## Two things that measuring turned up

- The first trials of the final search ended on a check that failed without any bug, about once in 1,000
  core-seconds ([more](bugs/early-bugs.md)). Their rows are kept, at `fea430e`. One run of round 2 failed
  without a bug too, before that check existed. Its plan was lost, and its cause is not known.
- `retry-in-new-session` fell from 210 core-seconds to 8, which was too good. A change to the gateway had turned its
  patch into an easy panic, and `zoo --check` still passed. The patch is mended, and each row now records the
  property that broke. The bug's rows at `fea430e` are of the easy one, and it is left out of the last comparison above.
