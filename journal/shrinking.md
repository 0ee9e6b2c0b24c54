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
tests show that its draws stay put. Our reading, not tested separately, is that the store
remembers: after a power loss another node is head, and the logs and checkpoints have other
boundaries, for the rest of the run. Keyed randomness cannot undo that. At 63% a fault, deleting
half of a plan almost never works, so plain delta debugging is slow.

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

## What still goes badly

A failure that needs the exact state left by minutes of history does not survive any cut. In earlier
batches two seeds of 36 stayed at 20 and 23 faults, after 30 to 53 core-seconds. Five times the
retries helped neither. A hunt hides this by showing its smallest sample;
`--first` cannot. Trying permutations of the node numbers is the next thing to try.
