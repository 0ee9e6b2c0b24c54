# Interrupted steps, and where a hunt's CPU goes

**Problem.** The default hunt [missed two real bugs that lose data](real-bugs.md#all-of-them-hunted-on-an-idle-machine): `recovery-from-part-of-a-backup` and `blank-member-returns-to-old-lineage`.
**The search is now tuned on both**, so neither says anything about unseen bugs. All figures are from a heavily loaded machine.

## Where they were lost

Each plan was replayed with one thing changed, on one build with both patches.

| `recovery-from-part-of-a-backup` | Failures | What the search did |
|---|--:|---|
| As written | 7 of 8 | |
| A pause for the crash; a partition that cuts clients off too; one that does not | 7 of 8; 4 of 4; 0 of 8 | Its partitions during a step left clients alone. |
| The crash comes 4 ms later | 0 of 4 | `operators` draws that time from several seconds. Writing a chunk is common, so it was no rare feature either. |
| The node is away for 8 s; 10 s; 13 s | 0, 3 and 4 of 4 | The calm came at most 4.4 s after the last fault began, and `recover` gives up after 10. |
| Chunks of 700 bytes and not 256; 16 keys and not 100, with less load | 0 of 4; 1 of 8 | It prefers cheap plans, which have little data. |

The plan of `blank-member-returns-to-old-lineage` passed on that build under its own luck and 16 others. With orders every 300 ms it failed under 1 of 61. That is too seldom to compare variations.
In the failing run a minority is absent, a forced chain has a blank member, another member is cut off during the lease wait, and the absent nodes then return.
A plan that was found later failed 3 times in 10 if that member returned a second before the minority, and never if it returned a second after.

## Where the CPU went

One default hunt of 200 core-seconds on 4 cores, before these changes but with the signal `steps` on. Short runs took 144 s; seeds, second runs and the driver took the rest.

| Of the short runs' CPU | % | Milliseconds a run |
|---|--:|--:|
| **Plans from the corpus**, which was empty at first | 33 | 20 |
| `client_shapes`; `under_pressure`; `comebacks`; `one_failure`, each with its part of the variant `service` | 6.2; 3.8; 3.5; 1.7 | 79; 40; 70; 8 |
| `operators`, with its variant | 6.4 | 11 |
| `rare_features`; `regroupings`; `cycles`; `random`; `held_steps` | 4.5; 4.2; 3.4; 3.2; 2.8 | 10 to 33 |
| Each other specialist | 0.2 to 2.3 | 9 to 35 |
| Each of eleven other variants | 0.5 to 1.4 | 12 to 210 |

A process warms up, with half of its runs, while the corpus is larger than what it has run. Several cores always fill it faster than that, so each replayed the others' plans, up to 1,000 times.
That is a fixed cost for each core, so it is a smaller share of a longer hunt, and a larger one on more cores. Events are a fair measure of CPU, within a factor of two.

## Changes

`interrupted_steps` rehearses a step, notes the markers that only the step brings, and then takes a node away at each. A system with no runbook gives it no share.
The figures are failures in its own CPU time, with every other specialist off. They are single hunts, and the counts are small.

| Form | Core-seconds | Part of a backup | Blank member |
|---|--:|--:|--:|
| Every marker during a step; long absences; sizes at either limit | 56 | 0 | 2 |
| Only the step's own markers, in plans of few faults; many keys and small sizes | 72 | 1 | 0 |
| Points are weighed by `aim.steps`, and fourfold if the step goes back to saved data | 105 | 9 | 1 |

A last change takes only nodes that are present, and often lets the victim return first. It was not measured alone. The specialist gets 6% of the short runs' CPU.

**A process now warms up only from the corpus that it began with.** Plans from the corpus fell from 20% of the short runs' CPU to 13% in hunts of 600 core-seconds on 4 cores, and from 34% to 13% in hunts of 160.
Each process then knows less of what the others found. The effect on finds was not measured alone, nor on 32 cores, nor on a farm, where a worker may get its corpus only after it has begun.

## The default hunt

`hunt --first --no-shrink --budget 600 -j 4`, from an empty corpus, with one bug's patch and [one that counts CPU](interrupted-steps/count-cpu.patch). Each find passes on the clean store under its own luck and 16 others.

| Bug | Before | After |
|---|---|---|
| `recovery-from-part-of-a-backup` | Missed in the zoo's hunt, and in one of 200 core-seconds | 78, 86, 121, 132, 161, **missed** |
| `blank-member-returns-to-old-lineage` | 157, 258, 330, missed; and missed in the zoo's hunt | 6, 13, 87, 321, 478 |

`interrupted_steps` made all five finds of the first. **The second was missed by luck:** the old search finds it in most hunts too, by way of any specialist, and these few trials show no certain gain.
The clean store gave no new finding in a default hunt of 600 core-seconds, or in 450 of `interrupted_steps` alone. The other 52 real bugs and the planted ones were not hunted again.

## Two misses are found, and listed as a declared bug

`one_failure` alone was given 60 core-seconds. These are the recorded failures with a symptom "service stops for too long after blocked messages".

| Build | Failures | Reported as |
|---|--:|---|
| `all-wait-for-a-node-that-cannot-copy` | 17 | `node-that-gets-no-long-messages` |
| `node-that-sends-no-entries-is-kept` | 14 | The same |
| Clean | 0 | |

That declaration covers seven symptoms and names no probe, so more CPU cannot help. It must be fixed, or told apart by a probe. Neither was done.

## The other misses

These were only read, by comparing their plans with the profile.

- `unread-replies-cut-clients-off` and `rest-of-a-batch-does-not-wait` ask for over 150 MB, and the two of refused pipelines for 24, where a burst has at most 12.
- `strangers-lock-clients-out` opens 1,100 connections, where a crowd has at most 400. `other-scans-void-a-cursor` sends 12,000 commands, where a burst has at most 4,000.
- `lookup-has-no-time-limit` has 20,000 keys, and `chunks-are-counted-twice` has load for 55 s, where `comebacks` gives about 30.

The zoo's plan for `starved-node-leaves-late` fails under only 2 of 16 lucks, and the blank member's under 1.

## What failed

- The first count of CPU had the build read and write files, which the simulator forbids, so every run was called nondeterministic. The counts now travel as a run's statistics.
- Four patches of service in one build hid each other: two plans that fail with their own patch passed.
