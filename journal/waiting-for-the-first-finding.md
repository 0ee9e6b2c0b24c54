# Do more machines find a bug sooner?

**Problem.** The farm checks more seeds with more workers, but users wait for a bug. A guided search learns as it goes, so a thousand cores that each
start from nothing might repeat one another. The plan was to time the first finding at 8, 64, 256 and 1,000 cores. **Only 1, 8 and 64 were run,** because
the machine time that was left did not cover more. [The results](audit/results.md#time-to-the-first-finding) have the plot.

**Method.** The bugs are the five [held-out bugs](held-out-bugs.md) that cost most from cold, among those that were found. They run on 355af21's systems under
71bb675's tester. A trial is the whole command `hunt --first --no-shrink`, with only clients' checks, so it includes uploading the build and ending the campaign. A farm keeps
its corpus between hunts, so each trial names a new profile, and starts from none. Every trial found its bug. One core is a local hunt, and eight are two workers on the same busy machine.
The 64 are sixteen other machines with the same kind of processor. `zoo/held-out/waits.jsonl` has every trial.

| Geometric mean over the five bugs | 1 core | 8 cores | 64 cores | 64, isolated |
|---|--:|--:|--:|--:|
| Trials of each bug | 3 or 6 | 9 | 3 | 3 |
| Seconds to the first finding | 303 | 40 | 10.4 | 10.3 |
| Core-seconds | 275 | 276 | 439 | 484 |
| Short runs | 33,000 | 37,000 | 46,000 | 48,000 |
| Share of the cores' time that was charged to the search | 90% | 89% | 74% | 81% |

At 64 cores the ideal wait is 1 to 9 s. A trial there took 1.2 to 5.1 s longer than its CPU time explains, with a median of 2.7 s. The rest of the loss is in extra short runs, and in
dearer ones, probably because every core begins with a reference seed and a new process. So for bugs of this cost, more than about 64 cores can save only seconds.

**Wrong guess.** The first three trials of each bug at 8 cores gave 23 s, which made 64 cores look like 27% of linear, and I took that for cores repeating one another. Six more trials
of each, and those on one core, showed that the first three had been lucky. With all nine it is 48%, and resampling the trials gives 35% to 66%. I added those trials after seeing the result,
and only at the sizes that cost nothing. Three trials are too few, since one bug's waits differ tenfold. On one core, `peer-boot-never-updated` has only its first three trials; I stopped two later ones after 18 and 22 minutes.

**A shared corpus or isolated cores.** At 64 cores there is no difference: isolated cores wait 1.0 times as long, with a 95% interval of 0.7 to 1.4. These trials last a few leases, and plans travel only when
a lease ends, so sharing has little time to work. Sharing stays the default. It cost the coordinator about 0.02 of a core, and it is also what carries the corpus from one hunt to the next, which
[gained 1.6 times](held-out-bugs.md) on one core. Whether it helps within a long campaign on hundreds of cores is not known.

**Later trials,** on 32 and 256 cores, are in [the rehearsal of the large runs](rehearsing-the-large-runs.md). `search-cost waits`, which drew the plot, is in `042ce154`.

Two million seeds need about 260 core-hours at the speed measured here, and the guided search 100. The trials at 256 and 1,000 cores need roughly 25 and 60, mostly for starting the machines and for fixed delays.

## What the start of a campaign wasted

These came from reading the worker. **The time to a first finding has not been measured since,** for want of a quiet machine.

| Waste | Change |
|---|---|
| Every core began with a reference seed, the first of its process and so the dearest | A mixed `--first` hunt begins with short runs: a second on four cores, and a random time of up to 12 s on the rest |
| A mixed lease counted as due once its seed had a result. The next was fetched, waited 6 s and was given back, and the campaign then skipped that worker for 4 s | A piece says how long its short runs will take |
| Plans travelled only when a lease ended, and few of them | [News](builds-as-chunks.md#corpora), every half second |
| An idle worker asked as seldom as a busy one | Up to four times as often |
| After a budget was spent, a lease whose seeds had results finished all its short runs | It is drained |

`hunt --budget 20` of chainkv on four workers, alternately, spent 34, 32 and 24 core-seconds before, and 21, 21 and 23 after.
What is left: a campaign with no result may have only three quarters of an idle farm, for its first two or three seconds.
