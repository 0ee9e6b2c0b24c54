# Shrinking: run only the ending, and don't change bugs on the way

All figures are from a heavily oversubscribed machine, where a run costs two to three times its
usual CPU. Bugs named here without a zoo patch were one-line scratch edits.

## How local is luck?

The design assumes that a failure survives the deletion of an irrelevant earlier fault.
`reprise/triage/examples/survival.rs` takes the first five failing seeds of a bug, and deletes one
at a time each fault that had an effect and was over 30 s before the failure.

| Bug | Deletions | Same symptom within 1 s | Same property at any time |
|---|---|---|---|
| The new head does not wait out the old lease | 43 | 53% | 55% |
| `lease-ignores-suspension` | 31 | 77% | 77% |
| `timed-out-write-refused` | 23 | 73% | 82% |
| `snapshot-keeps-recent-changes` | 45 | 55% | 64% |

About 63% in all, which is not high. It was 100% for partitions (10 deletions), 81% for buggify
(11), 65% for crashes (23), 28% for wipes (7) and 23% for power losses (17). The simulator's own
tests show that its draws stay put. Our reading is that the store
remembers: after a power loss another node is head, and the logs and checkpoints have other
boundaries, for the rest of the run. Keyed randomness cannot undo that. At 63% a fault, deleting
half of a plan almost never works, so plain delta debugging is slow.

A later test bore that reading out. Of 131 deletions in three bugs, 75 left the faults of the last
30 s striking the same nodes in the same roles, and the failure survived 81% of those. It survived 19%
of the other 56. The rates are as they were: the shrinker works round this by renumbering nodes.

## Starting late

The first shrinker (`be9365b`) tried the last seconds of a run moved to time zero, and fell back on
delta debugging. Moving a run changes all its luck. So plans gained `starts_at` (`5b2cb29`): the
nodes boot just before the ending, which keeps its arrivals, delays and timer phases. A retry boots
7 ms earlier, which deals the roles anew and keeps the rest; every third retry has fresh luck.

Seed 96 of the lease-wait bug had been stuck at 40 faults after more than 100 core-seconds. With
the late start and the looser likeness below, which came in one commit, it went to 2 faults in 20
(on a slightly later store and profile). The two changes were not measured apart.

Most candidates pass, and most of a short run is its 40 s of calm. Candidates are therefore screened
with a 3 s calm, and only a run with the whole calm is ever kept. With only that change, a short
candidate cost about 5 ms.

## Staying with one bug

| Rule for "the same failure" | What happened |
|---|---|
| Same symptom, and either all nearby probes or the same instant | Slid in the toy of `tests/triage`, where two bugs share one failover |
| The same, but no probe may be replaced by a new one | No slide in the toy. On chainkv it vetoed 42 of 97 runs of one pass: a chain change hits some twenty probes, many by chance |
| 55% of nearby probes, weighted by rarity, with replaced ones counted twice (kept) | No slide in the toy. On chainkv, few vetoes in most shrinks |

With four bugs planted together, 64 shrunk seeds could be blamed on one bug. 62 of their plans
belonged to that bug alone. One needed more than one of the bugs. One had slid into a false alarm of
the simulated operator, which forced a second first boot, and has since been fixed.

## Results

22 seeds of eight zoo bugs, the first two or three of each, including the experiments that grouping
needs: a median of 1 fault and 3.5 core-seconds, a mean of 9.1, and at worst 4 faults and 48. Every
plan passed on the clean build. In three, removing a fault gave another symptom rather than a pass.

## Failures that survived no cut

Two seeds of 36 had stayed at 20 and 23 faults, and five times the retries helped neither. A new batch
of 42 had two more, at 20 and 12. Their last faults relied on history: one waited for a log to be
trimmed, and the other named nodes whose roles the past had dealt. Retries varied neither. Also, a
fault that sent to "the prober" became invalid when its trigger was dropped, so the build refused
those endings without our noticing.

Endings are now improvised by the hundred (`shrink/improvise.rs`), with nodes renumbered, each fault
aimed by node, role or trigger, and a warm-up of load. That took the place of the extra retries. Its
first version let an ending run on to the original's calm, and one batch cost 57 whole runs.

Four of the 42 were not minimal. In the two that we replayed, removing a fault showed the same bug's
other symptom. The search for luck that avoids this had been only 24 rerolls, and none once the
budget was spent. It now has a budget of its own, and also tries variations and luck that changes
at a fault.

| Reference seeds | Median faults | Over 5 faults | Not minimal | Core-seconds: median, worst |
|---|--:|---|--:|--:|
| The 42, before | 1.5 | 12, 20 | 4 | 4.3, 40 |
| The 42, after | 1 | 6 | 0 | 4.7, 41 |
| 30 new ones, after | 2 | 10, 14 | 1 | 3.5, 42 |

So the new seeds show **no gain in the share that stays large**. In one of the two, the last fault
came 84 s before the failure. Improvising around earlier faults as well shrank neither, and was left
out.

## Hangs

Each failing candidate had to be waited out: 5 s for a spinning handler, and 41 s for a message storm
to exhaust memory. Candidates now run with an eighth of the memory and events and a 25th of the CPU
time, and the result is confirmed under the real limits, stepping back if need be. A spin went from
3 faults in 82 core-seconds to 1 in 29, and two more seeds took 26 and 25. The storm, whose shrink had
timed out, went from 47 faults to 2 in 65.

## On a later store

135 failing reference seeds of six common bugs shrank to a median of 1 fault, and at most 5, in a median of
1.7 core-seconds and at most 37. Two were not minimal. The shrinker had not changed, and the store and the
profile had, so there was no large plan to work on. That does not show that none is left.

## Plans that are short already

A guided finding in the testbed kept five faults where one would do. Retries and improvised endings were paid for in whole
runs, so a plan that was short to begin with got next to none. We shrank the findings of the same 228 expeditions each way.

| | Kept over 1 fault | Over 2 |
|---|--:|--:|
| As it was | 35 | 14 |
| A whole run counts as at least 20,000 events | 21 | 7 |
| That, and improvising down to 3 faults | 21 | 7 |
| At least 100,000 events (chosen) | 20 | 5 |

Our first guess was the improvising. Alone, it mended the one plan that we had looked at and none of 111 others, so it was dropped.
The floor is under half of a reference run, so it changes nothing for a whole seed of chainkv.
