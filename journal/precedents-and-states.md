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
