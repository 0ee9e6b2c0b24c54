# Ignoring a bug, and not its symptom

## The problem

`--ignore` wrote a symptom into the plan. With the testbed's two bugs that give a stale peek, ignoring either passed a hunt that had both.

## The options

| Option | Outcome |
|---|---|
| Shrink a sample of the ignored failures, and compare the results | Not built. A shrink costs tens of core-seconds, and [the sample does not favour a second bug](one-finding-for-each-symptom.md), so one that is 100 times rarer would be missed. |
| Compare each failure's features with the finding's | Not built. A long run has most faults and probes by chance, as [the laws of a flood](laws-of-a-flood.md) found. |
| **Run every ignored failure again, without the faults that the known bug needs** | Chosen. It costs two more runs for each, needs no sample, and is the same code on a worker. A run without those faults is also a fresh trial for a rare bug that the flood would have come before. |

Kinds of fault go by family, since [one bug is reached by duplication and by reordering](grouping-by-cause.md). What is known of a bug is a `KnownBug`: a few wordings,
families and probes, with no plan. So it fits in a campaign's goal, and a system could declare one.

## What failed

- **The shrunk plan's families alone.** `bug_no_resend` is reached by a restart or by a lost message, and 364 of its 552 failures were called another bug. So were 6 of about 90 of
  `read-without-quorum`, which a pause reaches as a partition does. The hunt now first puts a crash, a pause and a partition in the place of the finding's faults, in up to 128 runs each, and adds a
  family that fails twice. Both counts fell to 0. The risk is a second bug so common that it fails two of those runs: it is then taken for the first, and only the summary's list of families shows that.
- **Missing most of the bug's probes as proof of another bug,** which is `verify`'s measure of likeness. With only `boot-trusts-page-cache` behind its symptom, both hunts raised a false alarm. Its variations all reach
  `gateway.retried` and five more, which belong to the outage and not to the bug. Dropping the probes that most passing variations reach too removed none of the six. Such a failure is now counted as undecided.
  That gave up a split of raft's stale reads (`read-without-quorum` with `reply-before-sync`), which rested on one probe, and which we had not shown to be right.
- **Shrinking an ignored finding again.** Its example became a seed of the second bug, so the next `--ignore` left out that one instead. An ignored occurrence no longer says which bug a finding stands for.
- **Trying those stand-ins on the hunted build.** An independent check planted a rare bug after a pause and a common one after a restart. Ignoring the rare one learned "restart" from the common one, and passed
  176 failures. Stand-ins are now tried on the build that gave the finding's plan, which lacks any later bug, and not at all for a finding that was set apart. Two such bugs in the first build can still be merged.
- **Naming a shared symptom after the latest finding.** A hunt with no `--ignore` then gave the common bug's plan to the rare one's ID, so ignoring both failed and `verify` judged the wrong bug. The oldest now names it, and keeps its own plan.

## Results

One hunt found the findings. A second ignored them all, on twice as many new seeds, and a third made 600 short runs.
The rules were made on these same bugs; none was held out. All but the first table's chainkv row were measured before one or both of the first two changes above, which only make splits rarer.

| One bug behind each symptom | Failures examined | Called another bug |
|---|--:|--:|
| Testbed: `late_copy`, `no_resend` | 1,039 | 0 |
| Testbed: `unsynced_directory`, `early_reply` | 1,149 | 0 |
| raft: `read-without-quorum` | 91 | 0 |
| raft: `reply-before-sync`, `rename-not-synced` | 338 | 0 |
| omnipaxos: three bugs | 1,129 | 0 |
| chainkv: `boot-trusts-page-cache` | 19 | 0 |

| Two bugs | Set apart in seeds, and in short runs | By |
|---|--:|---|
| `unsynced_directory`, and `late_copy`, which is about ten times rarer | 27, 16 | No restart |
| `snapshot-rename-unsynced` and `boot-trusts-page-cache` | 24, 27 | Wording; no damaged disk |
| `lease-ignores-suspension` and `silent-tail-not-waited-for`, in the same build | 1, 0 | No stall or network fault. We did not find out which bug that failure was. |

## What it cannot do

Two bugs with one wording that need the same family of faults, such as `early_reply` and `unsynced_directory`, look like one until either is fixed.
A second bug that needs one of the known bug's families among others is missed in the same way. Hangs and nondeterminism are not examined, and the hunt says so.

**One bug can still be listed twice.** On a later simulator, one short run of 600 reached `late_copy` through a `buggify!` site, with no network fault, and failed a hunt that had only that bug.
Taking `buggify!` for a stand-in of every family would end that, but would hide every second bug that needs only a site. So a failure that needs a site is counted as undecided only if it has the known bug's wording and reaches every one of its probes. A bug with no probes is still listed twice.

## Second design: a second bug in the finding's own build

The design above passed a hunt with two bugs in two cases. A common second bug in the finding's own build was learned as another way to the first. And bugs that shared any one family of faults were merged, while "restart" covered a crash, a power loss, every disk error, an upgrade and an operator's step.

| Change | Why |
|---|---|
| Another kind of fault stands in only if it fails **under the same lucks** as the bug's own: 32 lucks of one plan, Fisher's exact test at 1e-5. | That a plan fails with a crash says nothing of which bug it met. That it fails and passes with the same draws does. `bug_no_resend` is still ignored whole, and the planted twin is not. |
| A power loss, a disk error, a damaged disk, a lost disk, a clock fault, a change of version and an operator's step are needs of their own, and a failure must have **each** need. | The shrinker has already tried a plain crash in their place. |
| A failure that misses most of the bug's probes is set apart. | It was only counted as undecided, and the hunt passed. |
| If most passing variations miss some of the bug's probes, only those count. | Probes of the outage would outvote the bug's own. We did not measure what this gains. |
| Short runs that are left out are recorded, as a sample. | They were only counted, so nobody could look at them. |

The price is that one bug is listed twice more often. `early_reply` was, when its first plan kept a stall that a luckier plan did without.

**What failed:** taking the probes from the shrunk plan's own run, and letting only similar variations prune them. It would keep a common twin from erasing the probe that tells the two apart.
But all three single bugs of the testbed that we tried were then split, two of them by `leader.resent`, which belongs to the outage. Nearly no `--ignore` would have passed.

**What no tool can tell.** Suppose that variations of one plan fail in the same words, some with a probe and some without. A system with one bug and an incidental probe gives those runs. So does a system with two bugs, of which one reaches the probe.
"One bug" means that one edit ends all the failures, and no run of this build depends on that. The same holds for a second bug that needs all that the first does, and more: each of its failures is in a run in which the first could have struck.
`early_reply` and `unsynced_directory` are such a pair: with only power losses, the first reaches no probe in all its failures.
Only a second build decides, which is what `verify` and [`hunt --base`](gate.md) have.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

`--ignore` leaves out a bug, and not its symptom. From the finding's plans, the hunt first learns the bug's wording, the faults that it needs, and the probes that it always reaches.
The summary shows those. Each failure with the symptom is then run again, with and without each of those faults. It is a finding of its own if it is worded otherwise,
misses most of the probes, or still fails without one of the faults:

    F-77b0e4  new  linearizability: stale read
      unlike F-3a9c21, it needs no restart

That can also be the same bug, reached in another way. Then ignore both. A second bug that needs all that the first does is not told apart until you fix the first.
The hunt says how many failures it left out, and `reprise seeds --finding ID` lists them; of many short runs it keeps a sample.
It warns of those that it cannot decide, and counts them as `ignored_undecided`: those that reach the bug's probes only through `buggify!`, and all those of a hang, of nondeterminism, or of a bug that needs no fault.

The bug's own failures are still counted and listed, but they neither stop `--first` nor affect the exit status.
A run that reports a failure, or crashes, counts under that alone. Otherwise a seed counts under each ignored symptom that it shows,
and `reprise seeds --finding` lists it under each (beyond the first symptom, up to 100,000 seeds in a campaign). A finding is ignored only on a build that has its bug, which the hunt checks first. On any other, its symptom means another bug.
