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

## What failed
A short run that died under a shortened calm, and then passed with the whole one, was counted as cut short. Replays of saved plans had hidden that, since they had the whole calm.
`crash_points` goes through a list by a feature's count of mutations. With estimated counts every core would have taken the same steps, so each draws its place in the list.
