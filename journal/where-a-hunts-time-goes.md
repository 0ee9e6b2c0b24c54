# Where a hunt's time goes

## The problem
A held-out bug cost 51 core-seconds, where it had cost 38 with the last release. Had the search become worse, and which of its changes were to blame?

## No change to the search on one core was found
Those trials use one core and `--build`. Such a hunt has no other core to tell of features, and no precedents. Abstract states, sequels and twists are gone.
A reading of every difference from the last release found none left that changes which plans such a hunt of handlers makes. So there was nothing to switch off, and the planned ablation was not run.

Three things may explain the figures.

- **Noise.** A trial's cost is roughly exponential, so the geometric mean of 42 trials has a standard error of 20%, and the ratio of two such means one of 28%. The ratio was 1.34.
- **Sequels and twists** were still in that build.
- **The pinned systems had lost their counts.** The driver now gives functions stable names, and the pinned tree still had the counts of the release, under the old names. The old driver could use those, and the new one could not. The pinned tree now takes its counts from the working tree.

What a default hunt spends outside new short runs is small. In hunts of 20 to 25 core-seconds on one core, reference seeds took 9 to 13%, and second runs and runs beyond the fault budget 3 to 5%. The driver's own process took 2 to 4%.

## Would other shares find more?
A throwaway build ran the search in one process, and wrote down each run's maker, cost and traits. A find that followed a lead was credited to the run that gave the lead.
The store's bugs shared one build, behind switches, and each was switched off once it was found. No held-out bug was used.

| Set | Bugs | Checks | Core-seconds | Runs | Finds |
|---|--:|---|--:|--:|--:|
| The store's tuning bugs | 22 | Linearizability and liveness | 6,291 | 147,898 | 594 |
| The store's hard bugs | 17 | All | 2,566 | 61,183 | 63 |
| The tuning bugs of Raft and OmniPaxos | 14 | Linearizability and liveness | 3,536 | 287,978 | 143 |

Each cell has a share of the CPU, and then the finds for that CPU as a multiple of the mean. Every bug weighs the same. With the best shares, every multiple would be 1.

| Maker | Tuning | Hard | Raft and OmniPaxos |
|---|---|---|---|
| `regroupings` | 17%, 1.9 | 5%, 2.3 | 25%, 1.0 |
| `cycles` | 15%, 1.2 | 4%, 0.3 | 26%, 1.1 |
| `held_steps` | 13%, 1.9 | 4%, 0 | 14%, 0.3 |
| `random` | 5%, 1.3 | 6%, 0.8 | 9%, 0.9 |
| `blackouts` | 5%, 0.1 | 1%, 5.8 | 7%, 2.8 |
| `interrupted_steps` | 5%, 0.2 | 6%, 0.6 | |
| `rare_features` | 3%, 0.7 | 5%, 0 | 4%, 0.7 |
| `lost_writes` | 2%, 1.1 | 3%, 0.4 | 2%, 4.2 |
| `crash_points` | 1%, 0.5 | 1%, 6.1 | 1%, 0.9 |
| The store's variant for operators | 7%, 0.8 | 10%, 3.9 | |
| Its variants for service and crowds | 4%, 0 | 17%, 0.2 | |

A maker that is worthless on one set is often the only one to find some bug of another. Shares were then fitted to these finds, and each bug was scored by shares that had been fitted without it.

| Steps of fitting | Gain on the bugs fitted to | On the bug left out | Of those: tuning | Hard | Raft and OmniPaxos |
|--:|--:|--:|--:|--:|--:|
| 1 | 1.28 | 1.14 | 1.14 | 1.40 | 0.95 |
| 2 | 1.38 | 1.16 | 1.18 | 1.46 | 0.92 |
| 16 | 1.47 | 1.07 | 1.22 | 1.13 | 0.83 |

**The shares stay, and no specialist is deleted.** The most that others could gain is about 1.15 times, and they lose on the two other systems. Much of that gain comes from starving the plans for service,
for which these sets have no bug, though most of the store's real bugs have been of that kind. A hunt that gains four times needs a new idea, and not a new mixture.

Traits of plans were counted too, but not apart from their makers. Those that stood out are the makers' own: plans with fewer than four faults had a fifth of the mean yield on the tuning set, and many of them are for service.

## What the profiles showed
Each pair of builds made the same runs, side by side on a fully loaded machine, and added the same plans to the corpus.

| Change | System | Core-seconds before | After | Gain |
|---|---|--:|--:|--:|
| `DurableWrites` remembers how far it has searched each disk for each value, and searches forwards | OmniPaxos, 1,000 short runs | 9.59 | 5.98 | 1.60 |
| The same | Raft, 2,000 short runs, twice | 14.2, 14.5 | 13.0, 13.0 | 1.10 |
| Counts that are fresh, in place of those of 434 commits before | Raft, the same runs | 13.0, 13.0 | 11.3, 11.6 | 1.13 |
| The same | OmniPaxos, 1,000 short runs, twice | 6.94, 6.81 | 5.91, 6.33 | 1.12 |
| The store finds its usual link among the ten chains of three, and once for each judgement | chainkv, 600 short runs | 30.2 | 26.4 | 1.14 |
| Fresh counts, in place of those of about 300 commits before | chainkv, 600 short runs, twice | 37.7, 39.6 | 35.4, 36.8 | 1.07 |
| The same | chainkv, 20 checked seeds | 34.6 | 29.5 | 1.17 |

`DurableWrites` had searched every file backwards, which has no vector code, for every write in doubt at every confirmation. That was 40% of a hunt of OmniPaxos, and 10% of one of Raft.
After the first two changes, no function has over 10% of any of the three systems' samples, and the largest are `memmove` and the systems' own handlers.

## What failed
**Keeping the old names for a package whose counts have them.** A user who upgrades would then keep the counts of crates whose dependencies have not changed. With the release's counts that gained
1.03 times on the store (36.6 against 35.4 core-seconds, twice each) and 1.06 on Raft (14.3 against 13.5). That does not pay for a second way of naming, and the build already says to train again.

## The held-out bugs afterwards
The method is that of [the earlier trials](sharing-features.md#what-each-change-gains). The search was not changed after these. A dash is a miss within 400 core-seconds, and a cost of under half a second is shown as 0.

| System | 9fe8da5a | Now |
|---|---|---|
| chainkv | 132, 166, 195 | 129, -, - |
| | 1, 16, 43 | 6, 34, 206 |
| | 1, 3, 24 | 2, 27, 49 |
| | -, -, - | -, -, - |
| | -, -, - | 125, 313, - |
| | -, -, - | -, -, - |
| | 1, 4, 10 | 3, 6, 25 |
| | 2, 87, 137 | 40, 79, 122 |
| | 39, 82, 127 | 8, 41, 107 |
| OmniPaxos | 9, 30, 84 | 5, 9, 27 |
| | 15, 46, 155 | 8, 17, 46 |
| Raft | 0, 10, 11 | 5, 18, 108 |
| | 2, 59, 80 | 1, 1, 103 |
| | 1, 1, 13 | 2, 3, 8 |
| Geometric mean | 35 | 42 |

**That is no gain, though runs are cheaper.** The second, third and eighth bugs of the store were dearer in both measurements, so the reading above, which found no change in the search, may have missed one.
The old tester was never run in the throwaway build, and that is the next thing to do: 20 trials of each on the tuning bugs would tell a ratio of 1.2 from noise.

Two differences outside the search may count. A new hunt reports the replay of a declared bug when a failure has its symptom, where the old one hid all such replays. And new trials passed over 10 failures of the clean store, against 4, and each of those starts the hunt again.
Neither was measured.

The throwaway build found 12 of its 17 hard bugs, in trials of at most 250 core-seconds. The goal for a core-hour of each was not measured.
