# Sharing features between cores

## The problem
Cores shared only plans. A process learnt a plan's features by running it, so a hunt on 24 cores repeated 38% of its runs, and found half as much for a core-second as one core did.
In a warm hunt of the store on two cores, replays took 24% of the CPU of short runs, and added no plan.
Little more than half of a default hunt made new short runs. The rest went on replays, second runs of the corpus, declared bugs and reference seeds.

## The design
**A corpus entry carries its *sightings*:** for up to 24 of its new features, the moment, the nodes' roles and what a specialist needs to know. Each step of a process brings it up to 32 entries that it has not had, as *lessons*.
A farm relays corpus entries already, so it needed no code. A lesson is taken only if its plan fits the profile unchanged, and every node, role, probe and step in it is checked against the build.

**Leads are features too.** The first twelve runs with some hidden damage enter the corpus. Before, one core followed a lead while the others spent their time on finding it again.

**Counts are estimated, and not sent.** Every process makes runs of the same kinds, so its own are a fair sample. It counts each for as many as the whole hunt has made meanwhile.
A feature that it is told of starts at the corpus's runs over the runs that it took to find.

| Option for counts | Why not |
|---|---|
| Send each run's features | A run has about a thousand. Each core would read those of all others. |
| Send sums now and then | The table has 30,000 rows, and a farm passes on about twelve entries a second to each worker. |

**Second runs are a sample:** a new plan once 32 steps have passed since the last, and any other after 100. Late in a hunt few plans are new, so nearly all still run twice.
That replaced a queue, a flag in each entry and a last phase of each hunt. The cost is that nondeterminism in code which only one early plan reaches may be seen later than it was.

**A declared bug is replayed when a failure first has its symptom.** Keeping each verdict by build would have saved nothing after an edit.
A gate, `--ignore` and `--seeds` still replay all at the start: the first two compare builds by every receipt, and the last is how a user learns that a declaration is stale.

**Seeds have one account for the whole hunt.** Each core used to begin with a seed, which took four runs to warm its processes, so a small budget on many cores bought only seeds.
Now a seed begins only while seeds have had under a tenth of the short runs' time, and only one thread in eight takes them. The checks of a seed are unchanged.

## What each change gains
The tester of 13b1bb8a and that of 9fe8da5a hunted the store of 9fe8da5a, side by side on 32 full cores. Each row takes one change back, by a switch in the driver.
The figure is short runs over all CPU time of the command and its children, with `--budget 120 --jobs 4 --no-shrink` and an empty corpus. The old figure includes replays, which it did not count apart.

| Version | Short runs for a core-second | Gain of that change |
|---|---|--:|
| 9fe8da5a | 9.8, 11.1, 11.6, 13.2, 13.3, 14.4 | |
| All changes | 16.0, 16.2, 16.6, 16.9, 17.4, 17.4 | 1.37 |
| With the declared bugs replayed at the start | 11.8, 11.8, 11.9 | 1.42 |
| With every new plan run twice at once, which is dearer than the old queue | 9.5, 9.5, 10.7 | 1.69 |
| With a seed first on every core | 13.8, 15.7, 19.4 | 1.03 |
| With no lessons, and no replays in their place | 17.0, 17.9, 19.4 | 0.93 |

**The goal of 2.5 times was missed.** New short runs now take 83% of a hunt, so no more than 1.2 is left around them. The rest must come from the runs.
On 24 cores with `--budget 96`, the old version made 4.4, 5.3 and 6.2, and the new one 15.4, 17.0 and 17.7. With a seed first on every core it made 4.2, 4.7 and 4.8, so that change is all of this gain.

Yield is failures for a core-second, in a local hunt of Raft with `vote-not-saved`, `--guided --budget 32`, and a corpus from 40 core-seconds of the clean build.

| Version | One core, 12 hunts | 24 cores, 6 hunts | Share |
|---|--:|--:|--:|
| 9fe8da5a | 3.47 (2.9 to 4.0) | 2.62 (2.5 to 2.8) | 76% |
| Now | 2.99 (2.4 to 3.7) | 3.12 (2.7 to 3.3) | 104% |
| Now, with no lessons | | 2.82 (2.6 to 3.1) | 94% |

Part of that share comes from a worse single core. It makes 2,800 runs where it made 3,900. The old count includes replays of cheap plans, and [the new specialists](sequels-and-twists.md) make long runs, but the cause was not traced.
This is one shallow bug, and no farm was measured.

The cost of a find, in core-seconds, on the 14 held-out bugs. A dash is a miss within 400. The old figures leave out the replays of declared bugs, which took 36 in the hunts above, and 16 in an earlier study.

| System | 9fe8da5a | Now |
|---|---|---|
| chainkv | 12, -, - | 21, 37, 97 |
| | 3, 8, 21 | 9, 77, 255 |
| | 2, 8, 23 | 11, 18, 33 |
| | -, -, - | -, -, - |
| | 171, -, - | 161, -, - |
| | -, -, - | -, -, - |
| | 1, 6, 16 | 4, 6, 10 |
| | 3, 9, 13 | 44, 58, 129 |
| | 29, 45, 103 | 1, 26, 62 |
| OmniPaxos | 9, 13, 90 | 77, 109, 266 |
| | 51, 60, 77 | 39, 136, 212 |
| Raft | 12, 30, 78 | 1, 19, 39 |
| | 5, 36, 46 | 27, 33, 86 |
| | 2, 2, 3 | 2, 2, 4 |
| Geometric mean | 38 | 51 |

**That is no gain, and the goal was a quarter.** Three bugs look five times dearer or more, and one that was mostly missed is now found. Nothing was tuned on these figures.

## What failed
A short run that died under a shortened calm, and then passed with the whole one, was counted as cut short. Replays of saved plans had hidden that, since they had the whole calm.
`crash_points` goes through a list by a feature's count of mutations. With estimated counts every core would have taken the same steps, so each draws its place in the list.
