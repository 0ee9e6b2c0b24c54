# Sequels and twists

## The problem
Hunts missed bugs that need several phases in order, two nodes that are slow in different ways, rare shapes of an engine, or margins of milliseconds.
The specialists that find most were each written for known bugs, and each begins with a system to which nothing has happened.

## Where a search's time goes
Nine trials of 220 core-seconds hunted the 17 tuning bugs of [the earlier trials](precedents-and-states.md), and 21 hunted the 18 hard ones.
A fifth of the events come before the first fault, and a fifth in the calm. So perfect snapshots and no calm together would gain 1.7 times.
Dear runs find as much for their time as cheap ones, so a cap on their length gains nothing. Plans with under eight faults took 27% and 50% of the time, for 14% and 22% of the finds.

## What was tried
Fourteen general ways to make a plan had about equal shares, in nine trials of 200 core-seconds on the tuning bugs. A find counts for the maker of the run that gave its lead. A late one came after 33 seconds.

| Plan | Core-seconds | Finds | Late | Kept in |
|---|--:|--:|--:|---|
| `regroupings`, `held_steps`, `cycles` and `random`, to compare with | 256 | 31 | 10 | |
| A new plan from a rare moment on | 63 | 5 | 1 | `sequels` |
| Two or three new plans in a row | 54 | 4 | 0 | `sequels` |
| A new plan, hurried | 44 | 3 | 2 | `twists` |
| The same, stretched | 55 | 6 | 2 | `twists` |
| With two slow nodes | 48 | 5 | 2 | `twists` |
| With bursts at its faults | 40 | 7 | 2 | `twists` |
| With tiny sizes | 35 | 2 | 0 | `twists` |
| With skewed clocks and frequent reads | 52 | 7 | 6 | `twists` |
| With a few more faults | 50 | 4 | 1 | `twists` |
| Two new plans at once | 63 | 4 | 2 | |
| One rare moment's plan, and then another's | 69 | 5 | 4 | |
| A rare probe's plan with other luck, times and settings | 63 | 3 | 2 | |
| A rare probe, followed as if it were a lead | 63 | 3 | 2 | |
| A precedent's steps from a rare probe | 57 | 2 | 1 | |

**None stands out from the noise, and none beats the specialists that were tuned on these bugs.** The twists together find 0.10 a second against 0.12, and as many late bugs.
The two specialists were chosen before this trial, for the kinds of bug above, and have the share that `rare_states` had. No planted bug yet shows that they reach what others cannot.
They are off for executables, where they were not measured. Nothing was done for long uptimes.

## They were taken out
With them, a test's hunt missed a bug of leases within 5,000 runs that it had found before, and `twists` crashed as it made some plans. Since no trial showed a gain, they were removed and not repaired. Their code is in 0eccbc62, and the held-out trials of [sharing features](sharing-features.md) still had them.
