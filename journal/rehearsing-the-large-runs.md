# Rehearsing the large runs

**Problem.** The runs on 1,000 cores can be afforded once, and have never been made. Whatever could make them fail has to be found before.

## What one machine left open

All phases of `tests/acceptance/many-machines/run` pass on one machine, with six cores of workers. These questions need more, and 256 cores is the least that answers the first.

1. Does the wait for a first finding fall at 80% of linear from 32 cores to 256? [The last figure](waiting-for-the-first-finding.md) was 46% at 64. If not, why?
2. Does the flood work on real machines, with some destroyed and a coordinator's power cut?
3. At what rate does the clean store fail, over 100,000 seeds and 20 guided core-hours? A million must pass. The same seeds count the stages of the candidates for a bug of one seed in ten million.

The first cluster left two more, for a second of the same size.

4. With 256 workers in the flood, the lock was held 46% of the time and an exchange took up to 3.5 s. Do the coordinators and the tap bear 1,000? Four workers on each core can show that.
5. Trials that were dear enough had only four finds. What is the share of linear on those, now that a hunt gets the whole farm sooner?

Both had 32 machines of eight cores (AMD EPYC) as workers, two coordinators, and PostgreSQL with two synchronous standbys. Round trips took 2 ms, through tunnels that use the machines' cores.
The first ran `042ce154` and cost 129 core-hours. The second ran `036e4825` with the change below, and cost 59.

## The first finding

**80% of linear was not shown.** A cell has all waiting over all finds, in seconds from the submission, and then finds over trials. Trials that were cut off, or that ended on a failure of the clean build, count as waiting.

| Cluster | Bug | 32 cores | 256 cores | Share of linear |
|---|---|--:|--:|--:|
| First | `lease-wait-by-applied-chain` | 7.4 (10/11) | 2.0 (3/4) | 47% |
| | `truncation-keeps-void-start` | 13.7 (11/11) | 3.6 (3/3) | 48% |
| | `only-members-confirm` | 401 (1/11) | 11.7 (2/4) | |
| | `boot-keeps-longer-stale-log` | 799 (1/12) | none in 71 (0/4) | |
| Second | `only-members-confirm` | 95 (8/11) | 24 (3/6) | 49% |
| | Raft's `install-leaves-cached-image` | 99 (6/11) | 45 (2/5) | 27% |
| | Both, with a 90% interval | 97 | 33 | **37%** (13% to 77%) |

The first cluster's four bugs together gave 91%, but that rests on single finds, and 21 of its 60 trials ended on a failure of the clean store. The second counted only `linearizability` and crashes, for that reason.

- **The farm's delays are about a second.** At 256 cores the first lease went out after 0.1 s, and a failure was listed within 0.35 s. That explains the cheap bugs, but not the dear ones.
- **The cores are busy.** In a trial of 21 s, 89% of their time had been charged, against 95% in the long trials at 32 cores.
- **The loss is in the search:** 660,000 short runs for a find, against 319,000. Five finds cannot rule out luck. Our guess is that each process learns for itself, and at 256 cores has 20 s for that instead of 170.
  One machine can test the guess: compare many cold hunts of 20 core-seconds with few of 170, on one core each. That was not done, and nothing was changed for it.
- **One change.** A hunt had three quarters of the farm until a reference seed ended. With `--first` it now has all once short runs are reported, after 0.6 s instead of 1.2 to 2.4. By those times that saves a third of a second; it was not measured alone.
- **Before that clock starts,** a new build takes 6 to 7 s to reach all workers, of which the command's own checks take 2. After the finding, the command takes 4 s more to exit.

## The flood

`run check` kept every promise both times. An eighth of the workers' machines were destroyed, and 14 s later a coordinator lost power for 15 s.

| | 256 workers, 20 users | 1,024 workers on 256 cores, 46 users |
|---|--:|--:|
| Failing seeds and short runs in the floods | 197,163 | 85,058 |
| Acknowledged results of seeds, each recorded once | 202,849 | 74,268 |
| Hunts with the undisturbed 59,962 failing seeds of 60,000 | 3 | 1 |
| Seeds in the rare bug's largest finding | 185 | 184 |
| Shrunk findings that replay byte for byte on another machine | 90 of 90 | 21 of 21 |
| Lock held, among all users | 46% | 19% |
| A coordinator's most memory | 633 MiB | 796 MiB |

The first time, the faults came just after the other users had left, while the floods were still under way. Coordinators passed their goal of 512 MiB.
With seeds alone, 256 cores checked 230 a second, the campaign's idle end included. That is 19.8 million a day, at 1.03 core-seconds each.

## The clean store

| Build | Search | Failures that are no declared bug |
|---|---|---|
| `042ce154`, with [counters](one-seed-in-millions.md) | 100,000 seeds | 63 of 8 kinds: 27 of availability, 25 panics over a sixth machine, 8 of liveness, 3 of efficiency |
| | 13.2 guided core-hours | 39 of 18 kinds |
| `036e4825` | 3,390 seeds | 1 of liveness |
| | 2.7 guided core-hours | 4 of 3 kinds |

No two runs differed. **The hunts for planted bugs also met failures of safety that need no patch.** On `036e4825`, two plans break `committed_entries_are_final` with no damage to any disk, and one reads stale data after a forced recovery.
They still fail on `3554edab`. In the first two, a proposer is cut off with a START that nobody else has, and the next chain keeps a longer log of the epoch before.
A node that knows those entries to be committed then copies from that proposer, whose log still outranks its own. By reading, `merge` stops before it cuts anything. The third was an error of the check, which 65f70d72 mended; its plan became `regressions/recovery-goes-on-from-a-dead-end.json`. A stale read on `042ce154` followed a rollback of all five disks.

## What would have spoilt the large runs

- The audit's proxy could not relay a corpus, which is now sent in chunks.
- A replay of a history that was too hard ended the script before it had saved the findings. Nothing noticed for four minutes, which cost 17 core-hours.
- The flood's common bug now ends nearly every seed in its first seconds, so the rare one has to strike early. It is now `boot-trusts-page-cache`.
- The farm idled for half of the trials' time, while the command started and exited. A trial now repeats the command's submission through the API.
- It idled for 50 s between the last clean seed and the flood. The flood now runs in the middle of the seeds.

## The large runs

This was the plan. [The runs themselves](the-large-runs.md) had another order, and the options of today.

```sh
cargo xtask search-cost suite --bugs DEAR_BUGS.txt --into ../trials
run pack --kit KIT --hosts USERS,FARM_A,FARM_B --trials ../trials    # tests/acceptance/many-machines/run
run database ...; run standby ...; run coordinator ...               # each on its machine
run undisturbed --number I --machines 125 --jobs 8 ...               # on each worker's, and then:
run worker --number I --jobs 8 --workers 8 --sizes 248,32 ...
run trials --cores 1000 --sizes 248,32 --seconds 170 --cap 5500 --properties linearizability ...
run clean --cores 1000 --first-seed N ...
run flood --cores 1000 --workers 1000 --first-seed M ...             # nine minutes into `clean`
run check ...; run figures ...; run waits ...                        # on another machine
```

Make the faults 25 s after the mark `crowd` appears in `marks.jsonl`, and copy the doomed machines' results first. These costs are estimates, for 1,030 cores.

| Step | Minutes | Core-hours |
|---|--:|--:|
| Starting, and the undisturbed hunts | 4 | 70 |
| Trials at three sizes | 9.5 | 165 |
| A million seeds at 1.03 core-seconds, 50 guided core-hours, and the flood | 23.5 | 405 |
| In all | 37 | 640 |

Each tenth of a second off a seed's cost saves 30 core-hours, which are best spent on longer trials. Fifty finds at each size still leave a share uncertain by a third.
