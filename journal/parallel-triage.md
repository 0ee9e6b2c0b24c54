# Shrinking on many cores

## The problem

A shrink used spare cores only within a list of candidates. Bisections ran one plan at a time, and each successful removal threw the rest of its list away.

## The options

| Option | Outcome |
|---|---|
| Split a search as many ways as there are cores | Not built. The plan would depend on the machine. |
| Replay the whole shrinker against guessed answers, to learn which plans it will ask for | Not built. The replays are quadratic, and a guessed failure has no effects for later passes to read. |
| **Write bisection and removal as walks, and run the likeliest candidates on both sides of each answer** | Chosen. Only the runs that the walk asks for count, so the plan is the same for any number of jobs. |

A hunt's shrinker shares its cores with the search, so it runs nothing with under a 30% chance of being needed. `explain` now makes its 512 branches in one batch, where it made 32 batches.

## Results

Eleven failures of one hunt of chainkv with three planted bugs, each shrunk once with `--jobs 32`. The machine was busy, so we counted: `serial_seconds` adds up the CPU time of each batch's busiest job.

| | Runs asked for | Serial runs | Core-seconds | Serial seconds |
|---|--:|--:|--:|--:|
| Median | 169 | 56 | 4.1 | 0.70 |
| The worst four | 492, 350, 2,207, 389 | 98, 74, 343, 87 | 27, 51, 53, 80 | 5.3, 9.5, 9.8, 15.3 |

That leaves out starting processes, and the explanation's own traced runs. We have no serial figure for the earlier shrinker, so the gain of the walks alone is not known.
On the one failure that we shrank with both, they gave the same plan from the same 350 runs, for 43 core-seconds before and 51 after.
The random searches still try eight candidates at a time.
