# Wide and long hunts

## The questions, written before any cluster was started

1. **Does a long hunt of the clean store find what its first minutes did not?** A user's nightly hunt has tens of core-hours. One machine of 32 cores would need over an hour for that, and 256 cores need ten minutes.
2. **Does a deep bug's cost stay level from 32 cores to 256?** It did [up to 200](the-large-runs.md#the-first-finding) when cores replayed each other's plans. They now [share features and estimate their counts](sharing-features.md),
   which has never been measured on a farm, and the estimate is capped at 64 processes. Many processes on 32 cores would not answer this, since each would hear of the others eight times as often for each of its runs.

The bug is Raft's `install-leaves-cached-image`, on the pinned system, as in that earlier run. It cost about 4,200 core-seconds and 900,000 short runs there.
Six minutes at a size should give about 20 finds, so only a ratio of costs beyond 1.7 will be told from noise.

Both ran on 32 virtual machines of eight cores, with one coordinator's machine and SQLite. The first held them for about 56 core-hours, and the second for 82.

## A long hunt goes on finding

One default `reprise hunt --farm URL --seconds 690` of the clean store, from an empty corpus, took 45 core-hours. It checked 7,271 seeds, of which one failed, and made 3,071,995 short runs, of which 303 failed.
The store was the one before the bound on a merge's memory and the changes to heartbeats. [The rows](wide-and-long-hunts.findings.jsonl) say when each of the 40 findings was first listed.

| Core-hours | Declared bugs | Availability or efficiency | Liveness | Durability |
|---|--:|--:|--:|--:|
| Up to 1 | 2 | 0 | 0 | 0 |
| 1 to 3 | 2 | 7 | 0 | 0 |
| 3 to 10 | 1 | 3 | 1 | 1 |
| 10 to 20 | 3 | 5 | 1 | 1 |
| 20 to 45 | 1 | 9 | 2 | 1 |

**The first core-hour showed only declared bugs, and new findings still came in the last.**
Findings are symptoms, so several may have one cause. No run broke linearizability, and no two runs of a plan differed.

One symptom of durability first showed after 18 core-hours, and then failed 60 runs. It and another had one cause, a real bug: a failed sync made a node set an intact replica aside. The third was an error of the fault budget, which let faults destroy every copy of a write.

## A deep bug's cost stays level

A trial is `hunt --first --properties linearizability` from an empty corpus, with no rechecks, timed from its submission to the listing of the finding. Eight farms of 32 cores made trials side by side, and then all their workers joined one farm.
A figure is the sum over all trials, those cut off at the end included, over the number of finds. Every finding's plan passes on the clean build. [The rows](wide-and-long-hunts.trials.jsonl) have each trial.

| For a find | 32 cores | 256 cores |
|---|--:|--:|
| Finds, of trials | 26 of 34 | 25 of 26 |
| Seconds of waiting | 174 | 18.7 |
| Core-seconds reported | 5,140 | 4,260 |
| Thousands of short runs | 948 | 757 |

**Eight times the cores waited 9.3 times less,** which is 117% of linear, with a 90% interval of 73 to 185%. So the cost is level, as far as 51 finds of one bug can tell.
It takes as many short runs as it did when cores replayed each other's plans, which was 920,000 at 32 cores and 859,000 at 200. Sharing features has not made this bug cheaper or dearer.
