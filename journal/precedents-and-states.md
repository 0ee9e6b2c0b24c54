# Precedents and abstract states

## The problem
Hunts missed 7 of 18 hard bugs of the zoo within a core-hour. The last step to such a bug is usually cheap. The trouble is knowing from where to take it.

## The method
The systems are [the pinned ones](pinned-benchmarks.md). One build has all of a set's bugs behind switches, and each is switched off once it is found. A find must fail with its bug alone, and pass on the clean store.
The *hard* set is those 18, with all checks. The *tuning* set is 17 of the store's bugs in `zoo/benchmark/tuning/bugs.txt`, with only linearizability and liveness.
Precedents are the zoo's other plans and the regressions, less any that fails with these bugs as it is. Trials begin with an empty corpus, and make no second runs.

## First trials
Each has eight trials of 300 core-seconds. A cost is the geometric mean of the core-seconds to a find, where a miss counts as 600.

| Search | Hard: finds | Hard: cost | Tuning: finds | Tuning: cost |
|---|--:|--:|--:|--:|
| As before | 5.2 | 280 | 13.9 | 54 |
| With states | 5.8 | 268 | 12.9 | 56 |
| With precedents, at a quarter from the start | 5.6 | 353 | 12.2 | 78 |
| With both | 5.8 | 345 | 12.7 | 74 |

**Neither gains in five core-minutes.** Precedents at a quarter made early finds dearer, since 230 of them got about ten runs each. So their share now begins at 4%, and grows with the corpus's runs.

The totals hide that precedents reach other bugs. These are the trials that found each, of 16 with precedents and 16 without:

| Bug | Without | With |
|---|--:|--:|
| `stray-blank-node-is-not-named` | 0 | 6 |
| `truncation-keeps-void-start` | 3 | 10 |
| `older-log-keeps-void-batches`, which no search had found | 0 | 1 |
| `boot-takes-installed-copy-for-partial` | 12 | 7 |
| `synced-of-old-epoch` (15 with) | 5 | 0 |

## What each specialist earned
These are first finds in all those trials, by the maker of the failing plan. That gives no credit to the maker of its parent.

| Specialist | Hard: core-seconds | Finds | Tuning: core-seconds | Finds |
|---|--:|--:|--:|--:|
| Following a lead | | | 731 | 138 |
| `regroupings` | 336 | 10 | 586 | 66 |
| `cycles` | 585 | 6 | 591 | 63 |
| `held_steps` | 233 | 1 | 429 | 53 |
| `operators` | 642 | 56 | 222 | 12 |
| Precedents, varied | 823 | 19 | 487 | 11 |
| Precedents, only fitted to the profile | 223 | 0 | 132 | 14 |
| `crash_points` | 88 | 19 | 32 | 1 |
| `extreme_settings` | 362 | 13 | 129 | 6 |
| `rare_features` | 341 | 9 | 122 | 8 |
| `random` | 699 | 11 | 246 | 5 |
| `rare_states` | 522 | 8 | 250 | 7 |
| `blackouts` | 124 | 12 | 181 | 1 |
| `unreliable_cluster` | 137 | 3 | 50 | 3 |
| `reflexes` | 193 | 3 | 67 | 1 |
| `interrupted_steps` | 409 | 2 | 158 | 1 |
| `lost_writes` | 193 | 2 | 71 | 1 |
| `near_misses` | 172 | 0 | 56 | 3 |
| `stale_reads` | 106 | 1 | 37 | 2 |
| `long_faults` | 213 | 1 | 73 | 1 |
| `message_races` | 108 | 2 | 32 | 0 |
| `role_changes` | 78 | 1 | 25 | 1 |
| `seeds` | 613 | 0 | 217 | 2 |
| `client_shapes` | 735 | 0 | 93 | 1 |
| `under_pressure`, `comebacks`, `one_failure` | 762 | 0 | 82 | 0 |

**None is deleted.** Only the last three found nothing, and they aim at service, which no bug of these sets breaks. In a hunt of the clean store they made 10 of its 25 failures of service, for 5% of the CPU.
`seeds` and `interrupted_steps` are the dearest for a find, and are the first to cut if a larger set agrees.

In that hunt, whose two cores began with a corpus, **replays took 24% of the CPU of short runs, and added no plan.**

## Each by itself
Here one kind of search had about nine tenths of the CPU, in five trials of 450 core-seconds on the hard set. A miss counts as 900.

| Search | Finds | Cost | What stands out |
|---|--:|--:|---|
| States, as they are now | 4.0 | 506 | `stray-blank-node-is-not-named` in 3 of 5 trials. The old search found it in none of 8 shorter ones. |
| States, with no load between steps, and also where the system may stop | 3.4 | 552 | |
| Those, also going on from rare probes | 3.6 | 514 | |
| Precedents, as they are now | 3.4 | 606 | `truncation-keeps-void-start` cost 519. |
| Only those with four faults or more | 3.0 | 598 | |
| The same, **not fitted to the profile** | 4.8 | 465 | `truncation-keeps-void-start` cost 18, and `last-copy-is-cut-off` was found in 3 of 5. |

Neither variant of states gained, so neither was kept. **States are the weakest part:** they found none of the bugs that the old search never finds, and they should go if hunts of core-hours show no more.

**Fitting a precedent to the profile loses much of its worth.** It raises light load and adds settings, and it cuts sharp load, buggify's chances and a spare's sleep. Which of those matters was not measured.
Unfitted precedents are not used, since a failure that needs more than the profile allows would be a false alarm. The next thing to try is to fit them only from above, as `verify` does.


## Which part of fitting loses the bugs
Each bug's own plan was fitted, and run under eight lucks with its bug. Of the 35, 26 fail under some luck as they are. Then one part of the plan at a time was spared.

| Fitting | Plans that still fail | Those that it brings back |
|---|--:|---|
| As it was | 15 | |
| Only from above, as `verify` does | 17 | |
| That, with its own settings | 20 | A plan that names no size got the smallest that a short run may have. |
| That, with its own load | 21 | A burst that was too long was dropped whole, and so was a steady rate above the profile's. |
| That, with its own faults | 20 | Two spares sleep for longer than the profile allows. |
| Not at all | 25 | |

So it is mostly the load, and fitting from above is no cure. Fitting now turns such load into as many operations in bursts that the profile allows, and gives a missing setting the top of its range.
On the 17 tuning bugs, nine plans then still fail, against seven before and eleven unfitted. That was not measured in a hunt, nor on the hard set.
Two that it still loses have a mix of `{"set": 1}`, to which fitting added the profile's essential `get` at a weight of 28. So 97% of their load became reads. A precedent's weights are now scaled up first. With that, ten plans still fail, and under 48 lucks in all, against 28 at first and 63 unfitted.

## States are gone
In 30 more trials of 220 core-seconds, `rare_states` took 7 to 8% of the time where it was on, and made 1% of the tuning set's finds and 4% of the hard set's.
The hard set cost 265 with it and 257 without. The tuning set cost 53 and 72, in only six and three trials. It was deleted with its facts. It is in acd7d06a.
