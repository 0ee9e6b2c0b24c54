# The large runs

## The questions, written before the cluster was started

[The rehearsals](rehearsing-the-large-runs.md) on 32 and 256 cores left four questions that only about 1,000 real cores can answer.

1. From 32 cores to 200 and 1,000, does the wait for a first finding fall at 80% of linear? The rehearsal's 37% rested on five finds at its larger size.
2. Does a large farm's default hunt find [the bug of one seed in millions](one-seed-in-millions.md), which eight cores missed, and for how much?
3. With 1,000 real workers in a flood, is any failing seed lost or doubled when a tenth are destroyed and a coordinator loses power? How many seeds a day does that farm check?
4. Does the clean store pass a million fresh seeds and 50 guided core-hours? One machine would need over ten hours.

The clean store goes first, so that its failures can be explained meanwhile. The flood is in the middle of it, and the trials come after.
So the cluster begins with 139 workers' machines of eight cores, and has 1,000 cores left when 14 have been destroyed.

The trials at 200 cores try every candidate bug. The three whose cost is nearest to 6,000 core-seconds go on to 32 and 1,000, so the choice does not bias the ratio of those two.
Five minutes at a size should give 30 to 50 finds, which leaves a share uncertain by a factor of 1.4 either way, at 90%.

## What ran

The build was `a6fa9295`, on virtual AMD EPYC machines, with two coordinators and PostgreSQL with two synchronous standbys. Round trips took 2 ms, through tunnels that use the machines' cores.
It ran once, for 45 minutes and 797 core-hours.

```sh
run pack ...; run database ...; run standby ...; run coordinator ...     # as in the rehearsals
run undisturbed --machines 139 ...; run worker --jobs 8 --workers 8 --sizes 200,32 ...
run clean --cores 1112 --first-seed 12000000000 ...
run flood --cores 1112 --workers 1112 --first-seed 12500000000 ...      # eight minutes into `clean`
run trials --cores 1000 --sizes 200,32 --order 200 --seconds 72 --cap 14400 --only older-log-keeps-void-batches --options= ...
run trials --cores 1000 --sizes 200,32 --order 1000,32,200 --seconds 250 --cap 8000 --only install-leaves-cached-image,only-members-confirm ...
```

## The first finding

**The one dear bug scaled at 96% of linear to 200 cores, and at 63% to 1,000, against a goal of 80%.** The second figure's interval includes the goal.

A trial is `hunt --first --properties linearizability` from an empty corpus, timed from the submission to the listing of the finding, and cut off at 8,000 core-seconds.
A cell is all waiting over all finds, in seconds, and then finds over trials. [The rows](the-large-runs.trials.jsonl) have the label `final`.

| | 32 cores | 200 cores | 1,000 cores |
|---|--:|--:|--:|
| Raft's `install-leaves-cached-image` | 131.7 (55/85) | 22.1 (49/60) | 6.7 (23/34) |
| Share of linear, with a 90% interval | | 96% (73 to 128) | **63%** (41 to 94) |
| Thousands of short runs for a find | 920 | 859 | 1,060 |
| Share of the cores' time that had been reported | 93% | 90% | 74% |
| chainkv's `only-members-confirm` | 5.6 (79/85) | 1.8 (59/59) | 1.3 (34/34) |
| Share of linear | | 49% (42 to 58) | 14% (12 to 16) |

- **A wait has a floor of about a second,** which is all that the cheap bug shows. In a trial of 8 s on 1,000 cores, 1.6 s had not been reported as CPU time. That is half of the dear bug's loss, and the other half is within the noise of 23 finds.
- **Before that clock starts,** a new build took 6 to 11 s to reach all workers and run there, from the command. One more delivery, of a build that they had, took 26 s as they came back from the small farms.
- Five trials at 32 cores ended on a history that was too hard to judge. The script took those for finds; the table does not, and the script is mended.
- Farms of 32 and 200 cores had one coordinator and SQLite. At 32 the script looked only every half second, which flatters the cheap bug's shares by a twentieth.

**The candidates were badly guessed,** so the choice was made by hand, and not as planned. Five were expected to cost thousands of core-seconds. A pilot at 200 cores was stopped after two minutes, and another took 50 s. The table has only later trials.

| Candidate | Core-seconds reported | Finds |
|---|--:|--:|
| `only-members-confirm`, which had cost 3,000 in the rehearsal | 1,685 | 8 |
| `empty-request-passes-nothing` | 1,947 | 8 |
| `only-members-note-processes` | 2,450 | 8 |
| `truncation-keeps-void-start` | 3,961 | 8 |
| `install-leaves-cached-image` | 20,806 | 6 |
| `snapshot-rename-unsynced`; and with `liveness` | 53,335; 18,208 | 0 |
| `boot-keeps-longer-stale-log`, with `liveness` | 26,987 | 0 |

So **no bug of chainkv that takes 32 cores minutes was timed.**

## The bug of one seed in millions

**All five trials missed it, at 3.7 core-hours each, against a goal of one.** Each was a default hunt with all checks, on a farm of 200 cores, and made 420,000 to 463,000 short runs.
[Its stages](one-seed-in-millions.md#where-the-search-loses-it) had predicted about 210 core-hours for a find.

## The flood

There were 1,112 workers of one core, and 48 users besides the clean hunt. 112 workers were destroyed, and 14 s later a coordinator lost power for 15 s.

| | |
|---|--:|
| Failing seeds and short runs in the floods | 397,589 |
| Acknowledged results of seeds, all on record at the end | 410,175 |
| Hunts with exactly the undisturbed 59,963 failing seeds of 60,000 | 5 of 5 |
| Of those, hunts that list the rare bug as a finding of its own | 5, with 20 seeds in two findings |
| Shrunk findings that replay byte for byte on another machine, the clean hunts' included | 98 of 98 |
| Checked seeds a second, with seeds alone | 1,197, or **103 million a day** against a goal of 20 |

**`run check` failed, on one of its judge's eleven promises.** `never-reissued` was broken for 8 cases of 1,242,728. The judge names five, all passing seeds of two leases.
Both leases were first announced to their workers about 18 s after they had been opened, and were not renewed then. They expired two seconds later, and other workers ran their seeds again. No result was lost or recorded twice.
A lease that is announced again is now renewed, within its first life. That has a test, but **the flood was not run again.**

**The coordinators were overloaded whenever the floods had most of the farm.** For a minute before the other users came, and for one after they had left, the median exchange took 2 to 5 s instead of 0.2, and at least 9,216 were refused.
Recording a batch of 800 exchanges took over 3 s. Failures then came at up to 8,300 a second. A coordinator's memory reached 1,136 MiB, against a goal of 512. Nothing was changed for either.

## The clean store

**It did not pass.** No two runs differed.

| Search | Core-hours | Declared bugs | Other failures |
|---|--:|--:|---|
| 1,000,000 seeds | 255 | 65 | 80, in 12 findings: 72 of availability, 5 of efficiency, one of linearizability, a panic of the simulator, and a history too hard to judge |
| 5,418,277 short runs | 54 | 1,460 | 43, in 21 findings: 25 of availability, 10 of liveness, 3 of replies, 2 of efficiency, 2 of the runbook, and one of resources |

[Another entry](explaining-the-clean-hunts.md) explains them. The trials met 20 more plans that fail without a planted bug. One is [a storm of heartbeats](bugs/blank-nodes-multiply-heartbeats.md).
Another fails `linearizability` when the head crashes as a restored lineage begins. It passes since the fix for `crash-as-a-lineage-begins`, with the same events at its clients, so that too was the check's error.
