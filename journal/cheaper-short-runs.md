# Cheaper short runs, and what a reference seed costs now

**Problem.** On chainkv the new search was no better than 355af21's, largely because a short run cost 11 ms against 6.2.
A checked reference seed was also meant to cost 8 *floors*, and to grow no faster than its work. The floor is a toy
workload on a bare event loop, which takes about 32 ms.

**Result.** A short run costs 23% less, and finding a planted bug 36% less. **Both targets for reference seeds are missed.**

## Where a short run's time went

No part dominates. By phase, 16% went before the first fault, 52% on the faults, and the rest on the calm, the final checks and retries.
By layer, redb took about 30%, and surveys of the nodes 4%. Second runs took 14% of a cold search, and the driver 3%.
We expected start-up and JSON to matter, and they do not. Loading a corpus of 14 MB takes 0.12 s.

| Change (b4d84ac, 751bdf7) | Why |
|---|---|
| An incremental build compiles the simulator's crates whole. | rustc does not inline small functions out of an incremental crate, and even `NodeId::index` was a call. This alone gave 11%. |
| One step in 32 confirms a candidate for the corpus, not one in 8. | Candidates are used and saved while they wait. Fewer are confirmed in a short hunt, so a farm shares them later. |
| The short calm aims at one retry in 49 runs, not one in 17. | Retries took 8% of the time, and an idle second is cheap. |
| chainkv skips its checks of nodes if only clients' properties are reported. | Their verdicts were computed and dropped. The gain is 1 to 3%. |
| The search's process does not fill new memory, and roles are not watched in the calm. | Neither finds anything there. |
| `--first` makes a second of short runs before its first seed, and pays it back. | A seed costs half a second, which is more than an easy bug does. |

The same search on one core went from 11.8 to 9.1 ms a run, side by side on a loaded machine. Of 1,823 corpus plans replayed across the
change, none had another trace. Thin LTO in the incremental build gave 5%, and 16 codegen units 1%; neither was kept.

## The cost of a find

`cargo xtask search-cost`, the default hunt with `--properties linearizability,liveness`, incremental builds, no corpus,
and 42 trials of at most 60 core-seconds. Old and new ran at the same time on the same machines. These are zoo bugs, so the table
compares two commits and says nothing about unseen bugs. Figures are core-seconds a find, with the finds if some trials had none.

| Bug | c65095b | 751bdf7 |
|---|--:|--:|
| boot-trusts-page-cache | 4.0 | 2.9 |
| lease-ignores-suspension | 6.7 | 3.3 |
| other-boot-means-tail-left | 121 (17) | 74 (25) |
| read-matched-by-number | 8.5 | 6.6 |
| reads-before-backlog-applied | 2.3 | 1.7 |
| recovery-with-four | 3.8 | 1.8 |
| resend-acked-by-middle | 2.5 | 1.7 |
| silent-tail-not-waited-for | 3.2 | 1.3 |
| snapshot-rename-unsynced | 30 (38) | 25 (38) |
| stale-append-accepted | 154 (14) | 122 (17) |
| raft: read-without-quorum | 0.12 | 0.06 |
| raft: rename-not-synced | 0.21 | 0.15 |
| raft: reply-before-sync | 1.06 | 0.72 |
| raft: vote-not-saved | 21 (40) | 15 (41) |
| **Geometric mean** | **4.9** | **3.2** |

The ratio is 0.64 (0.56 to 0.72 at 95%, by resampling trials). For the five dearest bugs it is 0.74 (0.58 to 0.93).

## A reference seed

CPU milliseconds for a checked seed on one 32-core EPYC, in three alternating rounds with fresh seeds. The scaled profiles multiply
`workload.keys`, `workload.rate`, `bursts.count` and `load_windows.rate`, and ran 32 seeds on eight cores.

| | 355af21 | 826463b, `--optimised` |
|---|--:|--:|
| The floor | 32, 32, 32 | 31, 31, 32 |
| 80 seeds on one core | 394, 410, 377 | 611, 477, 522 |
| The same, in floors | 12.1, 12.7, 11.8 | **19.6, 15.4, 16.1** |
| The same, incremental build | | 651, 548, 569 |
| The reference profile, on eight cores | 498, 676, 543 | 709, 640, 688 |
| Twice the operations and keys | 888, 1,077, 966 | 1,410, 1,245, 1,341 |
| Four times | 2,041, 2,380, 1,942 | 3,367, 3,057, 3,373 |
| Eight times | 5,989, 7,456, 6,630 | 9,528; two rounds hit the benchmark's time limit |

Four other single-core measurements ran beside 826463b's 80 seeds, and none beside 355af21's. The row on eight cores is the fair
one: **a seed costs about 1.27 times what it did.** Profile-guided optimisation is gone, and the store, its checks and the simulator have grown.
The profile is still flat, with no function over 5%. Over 200 seeds the median one completes 32,100 operations, 17,500 of them
writes, with 15 crashes, 21 chain changes and 27 bursts.

**Eight times the work costs 15 times as much.** Instructions were counted for two seeds, whose operations grew 8.4 times. The event
loop, the network, the clients and the checks grew 6 to 8 times. redb grew 26 and 33 times, and the checksums, copies and simulated writes of its
pages grew with it. A checkpoint rewrites each page that holds a changed key, and the cache stays the same size, so more keys mean more pages for
each write. That is the store's real work, and we found nothing else that grows faster than the load.

## Other simulators

`examples/toy-chain/peers/compare` times the toy workload. In the same three rounds, one run took 35 to 37 ms on its floor (process start included),
169 to 204 on reprise, 744 to 937 on madsim and 731 to 836 on turmoil. So reprise is 4 to 5 times faster than either. Its earlier figure
was 112 ms, on a machine with nothing else running. On a loaded machine, 355af21 took 95 ms beside 142 for an incremental build of 751bdf7.
**The event loop has probably become slower since 355af21, and the cause was not found.**
