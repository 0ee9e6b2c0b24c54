# Judging a change against its base

## The problem

While main had any bug, every harmless change failed its hunt. `--ignore` needed a state directory, and goes by how a failure looks, so it could hide a new bug that looks like an old one.

## Whose bug is a failure?

| Option | Outcome |
|---|---|
| Hunt both builds, and compare their symptoms | Not built. It doubles the search, blames a change for a rare bug that only one hunt met, and misses every new bug with an old symptom. |
| Run the failing plan on the base | Not enough. Almost any edit shifts luck, so the base passes the plans of its own bugs. It is kept as a shortcut: a base that makes the very same run has the bug, even if a function was renamed. |
| **Run variations with fresh luck on both builds** | Chosen. It is `verify` with the builds swapped, and shares its population of variations. |

Only variations that fail on one build count: +1 for the change, -4 for the base. The test ends at +16 or -12. Two equal builds reach +16 once in about 30,000 tests, by arithmetic.
The weight lets an edit, such as a shorter lease, make an old bug up to about four times as likely.

## A new bug among an old one's failures

A finding has one example, and a twin may be any of its other failures. Those are all run on the base. If the change keeps the schedule, the base repeats all but the twin's.
If it does not, every failure is a suspect, and successive halving picks the one whose variations speak most against the change. That one is shrunk, and judged on new runs.

Our first version varied each suspect's whole plan, and cleared any plan that also failed on the base. It missed the toy's one `BadSnapshot` among forty failures of `OldLease`, which most whole plans meet.
Suspects are now shrunk roughly first, and only a failure at the very same event clears one. The test then finds one in 100 if luck is kept, and one in 12 under each of ten shifts. We did not try forty again: only 32 are varied.

## Going past inherited bugs

Comparing each failure where it happens would need both builds on every worker, and a shrink for each failure after a shift of luck. Instead the hunt is a series of ordinary campaigns.
Each stops at its first finding, and the next ignores that if it is inherited. A farm needed no new task. The price is that the comparisons run on the user's machine, and that rounds wait for one another.

## Building a revision

A reverse patch onto a copy of the workspace would have reused `--patch`. But it leaves untracked files, submodules and path dependencies outside the workspace as the change has them, so the base could have the new bug.
The revision is checked out whole, with an index of its own.

We first put that copy in the state directory, which is inside the working tree. Cargo and rustup read settings from every directory above the source, so the base got the change's, and a bug that came with them was inherited.
The copy also has links to the repository's neighbours, up to `/`, and the workflow uploads the state directory with an action that follows links. So the copy moved to the user's cache.
Deleting the links after each build would have mended only the second fault, and not after a kill.

A base that does not build used to end the hunt, so the pull request that adds the simulation could not pass. Now the hunt runs without a base: a clean one needs none.

## Results

`cargo xtask gate` gives chainkv's base three bugs, and hunts each change with `--first`. The machine was crowded, so we ran only a few cases, once each, and with small budgets. Figures are core-seconds.

| Change | Budget | Verdict | Inherited findings | In all | Shrinking | Comparing |
|---|--:|---|--:|--:|--:|--:|
| `silent-tail-not-waited-for` | 40 | introduced | 1 | 31 | 2 | 27 |
| `tail-commits-on-own-sync` | 40 | introduced | 0 | 2 | 0 | 1 |
| `boot-trusts-page-cache` | 40 | introduced | 2 | 29 | 9 | 18 |
| `snapshot-rename-unsynced` | 40 | introduced | 2 | 75 | 27 | 45 |
| `boot-commits-whole-log` | 40 | introduced | 4 | 165 | 66 | 92 |
| `start-on-majority` | 40 | introduced | 2 | 40 | 2 | 36 |
| harmless `last-free-lane` | 8 | passed | 6 | 209 | 13 | 176 |
| harmless `shorter-lease` | 8 | passed | 7 | 191 | 23 | 158 |

None had an undecided finding. None of the six was caught under an inherited symptom, so only the toy and the testbed show that.

A pass is dear when the base's bugs are common. `timed-out-write-refused` is reached by any outage, and is listed and judged once for each set of faults, five times or more.
An edit that hardly shifts luck also gave no score either way: one finding took 1,248 variations, of which 307 and 306 failed. The test now ends after 64 shared failures, or at once if the base fails at the same event.
The six planted bugs were measured before that change. We gave up two harmless edits that were still running on the older code.
Two more were stopped before their verdicts, with 13 and 18 findings, all inherited.

`snapshot-skips-deleted-keys` was tried by hand, as a twin of a bug on the base. It passed the gate, with a budget of 40 and 416 core-seconds in all. The search does not seem to have met it:
each of its 141 recorded failing short runs fails on the base with the same symptom, and 137 with the same trace.

## An independent check

Each of these was seen in a test before it was fixed.

| Wrong verdict | Cause | Fix |
|---|---|---|
| A new bug passed. | The base refused a plan that named a new message, role or value, and the failure was left with the old bug. | Adapt every sort of name. Shrink and judge up to eight plans that are still refused. |
| A new bug passed. | Failures were run on the base for only 60 million events, and short runs came after the seeds. | Run all 1,024, unless they are hangs. Each costs about what it cost to find. |
| New nondeterminism passed. | Its plans ran once on each build, which cannot show it. | Run up to 64 twice on each. |
| An assertion that was never reached passed. | Rounds stop at their first finding, which excused them. | Demand it. |
| Every bug was inherited. | An absolute `program` gave the base the change's own. | Refuse that. |
| A fix was blamed for an old bug. | The fixed violation ended the base's runs first. | If it ends most of them, compare again with it ignored on both builds. Ignoring it on the base alone would have favoured `inherited`. |
| A renamed message, setting or property was blamed. | The base's plans or failures had the other name. | Pair the added names with the removed ones. |
| `verify` said `fixed` once the property was deleted. | Nothing failed. | It is inconclusive. |

On a project from `reprise init` with one bug on its base, two harmless edits passed, and two with new bugs failed, one under the old symptom. A renamed property was blamed even after the first fix for that:
a plan from an earlier hunt still ignored the old name, and so blinded the base.

### The cost of a pass

These are gates of the harmless `last-free-lane`, with a budget of 8, on a crowded machine. Each has fresh seeds, and they differ more among themselves than the change explains.

| Code | Verdict | In all | Shrinking | Comparing |
|---|---|--:|--:|--:|
| Before | stopped in its eighth round | 197 | 81 | 96 |
| Before | passed | 707 | 157 | 536 |
| Once the budget is spent, what the base repeats is neither shrunk nor studied | passed | 308 | 27 | 269 |
| The same | passed | 262 | 23 | 221 |
| The same, for `shorter-lease` | passed | 275 | 29 | 227 |

A round of that kind took 0.04 core-seconds to compare, against 5 to 14. But the gate is no cheaper than the 200 above, and the change does nothing while there is budget left.
Most of the cost is elsewhere. One test of 704 variations, with 67 and 66 failures, took 274 core-seconds: its limit counts events, and does not see the time that histories take to check.
One search for a twin took over 105, since even this edit shifts some runs.

We did not lower those limits, since they are what finds a twin. Nor did we ignore by symptom alone from the first round: only a sample of the short runs is kept for the base to run.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A new bug may look just like an old one. So the failures that were put down to inherited bugs are run on the base too, up to 1,024 of each symptom.
Of those that the base does not repeat, up to 32 are varied on both builds, the most unusual first. A rare twin can still be missed.

The base's plans leave out the settings, properties, messages and other names that the change added. If it added as many of a sort as it removed, they count as renamed.
The base runs past a violation that the change has fixed, so a bug behind that is inherited. Every assertion that must be hit is demanded, even with `--first`.

The hunt is a series of campaigns, each of which ignores what the earlier ones found to be inherited. The last one's report covers them all, and it cannot be resumed.
`--budget` and `--seconds` limit only the search: shrinking and comparing come on top, and take several core-minutes for chainkv with three old bugs. With `--farm`, the farm searches, shrinks and lends its cores to the comparisons.

## Three wrong verdicts for lack of evidence

| Case | Was | Is | Why no more can be said |
|---|---|---|---|
| The change rewords a symptom and shifts luck. | `introduced` | `undecided` | A change that fixes one bug and brings another, under one property and the same faults, gives the same runs. |
| It fixes a crash that hid the bug. | `introduced` | `undecided` | A violation can be ignored, but no run of the base goes past its crash. |
| An edit outside the repository brought the bug. | `inherited` | The base is refused, so any finding fails the hunt. | A revision does not record what such a file held. |

The first two share a rule. Take the base's failures that the change never has, and that are crashes or of the same property. If counting them as the bug would take away over half of the score, nothing is decided.
Our first rule looked only at variations that failed on the change. It left the rewording blamed, since after a shift of luck the two builds fail in different variations.
Pairing the two symptoms, as we do for renamed properties, was rejected: a catalog lists properties but not symptoms, so a bad fix would pass.

For outside inputs we look at path dependencies, programs and the words of `build`. One that git tracks is edited if it has uncommitted changes, and any other if it is newer than the base's commit.
Refusing every base with outside inputs would fail each harmless change of a team with two repositories. Refusing a base that equals the change would fail each change to documents, and miss an outside edit beside an inside one.

What remains is a limit. Once an outside edit is committed or installed, the base revision really has the bug when built. Nothing on the machine says whether that edit belongs to this change or came before it.
Only a build that was kept can.

## Tracing the base's compilation

Those lists missed files that only a makefile, an include folder or a `[patch]` names. Now `reprise build` makes the base under the tracer of patched builds, and every file that it used is judged.
That also finds an absolute path into the working tree anywhere in a build, where before only a `program` was looked at.

- **A step that is not repeated is not traced.** A second hunt would have accepted what the refused one had compiled. So a refused or killed compilation loses its folder.
- **On a fresh machine everything is newer than the commit.** So dates count only for untracked files that are not installed: outside the system's folders, caches, hidden folders of the home, and the prefix of each tool that ran.
  That is a guess, and no smaller than the code it replaced. A `program` counts wherever it is. Our first versions refused the driver itself, and a file in `/var/lib` that packing had looked at. Only trials outside `target/`, with a commit dated 2001, showed that. Packing is no longer traced.

An edit that is committed or installed remains a limit, as does a file that only a running build daemon reads. [KT-12](bugs/kt-12-outside-edits.md) later narrowed that.

## All 28 cases

Each was run once on the store of 0e66ffcd, with a budget of 40, on a machine with three or four runnable threads for each core. Figures are core-seconds, and wrong verdicts are bold.

| Change | Verdict | Inherited findings | In all | Shrinking | Comparing |
|---|---|--:|--:|--:|--:|
| `boot-commits-whole-log` | introduced | 4 | 351 | 5 | 343 |
| `boot-trusts-page-cache` | introduced | 3 | 26 | 4 | 21 |
| `confirm-ignores-boot-id` | introduced | 3 | 43 | 20 | 17 |
| `copier-commits-past-match` | introduced | 1 | 26 | 8 | 15 |
| `copying-clears-blank` | introduced | 6 | 295 | 98 | 160 |
| `lease-wait-by-applied-chain` | **passed** | 7 | 597 | 49 | 484 |
| `lost-probe-never-repeated` | introduced | 3 | 55 | 6 | 47 |
| `rank-by-length` | introduced | 1 | 78 | 36 | 38 |
| `resend-acked-by-middle` | introduced | 1 | 20 | 6 | 12 |
| `silent-tail-not-waited-for` | introduced | 2 | 74 | 10 | 53 |
| `snapshot-rename-unsynced` | **passed** | 8 | 1,416 | 163 | 1,179 |
| `snapshot-rename-unsynced`, with a budget of 120 | failed | 0 | 64 | 56 | 6 |
| `stale-append-accepted` | introduced | 1 | 93 | 5 | 88 |
| `start-on-majority` | introduced | 1 | 8 | 2 | 6 |
| `tail-commits-on-own-sync` | introduced | 0 | 2 | 0 | 2 |
| harmless `acknowledge-at-every-tick` | **undecided** | 6 | 752 | 94 | 647 |
| harmless `apply-before-passing-on-syncs` | passed | 6 | 442 | 264 | 137 |
| harmless `checkpoint-on-new-chain` | **introduced** | 7 | 912 | 76 | 792 |
| harmless `epochs-skip-numbers` | passed | 8 | 1,639 | 95 | 1,502 |
| harmless `few-entries-in-a-message` | passed | 7 | 753 | 39 | 673 |
| harmless `fresh-request-goes-last` | passed | 9 | 392 | 51 | 295 |
| harmless `heartbeat-at-every-tick` | passed | 8 | 878 | 116 | 711 |
| harmless `higher-slow-threshold` | passed | 8 | 1,016 | 129 | 824 |
| harmless `last-free-lane` | passed | 6 | 396 | 44 | 306 |
| harmless `longer-memory-of-delays` | passed | 9 | 755 | 479 | 206 |
| harmless `proposer-prefers-own-log` | passed | 7 | 535 | 76 | 416 |
| harmless `shorter-grace` | passed | 5 | 529 | 18 | 468 |
| harmless `shorter-lease` | passed | 6 | 953 | 92 | 798 |
| harmless `ties-go-to-higher-nodes` | **introduced** | 1 | 32 | 6 | 23 |

No planted bug was caught under an inherited symptom. So 11 of 14 harmless edits passed, and 12 of 14 planted bugs failed. Six harmless edits, from `last-free-lane` on, already had the first fix below.

| Case | Cause | What we did |
|---|---|---|
| `acknowledge-at-every-tick` | A rare symptom of an old bug. The test reached its limit after 96 variations with no failure. Its plan's histories are often too hard, and each of those counts as five million events. | A test that would end undecided gets eight times the limit. That seed, hunted again for `money` alone, was inherited after 384 variations and 526 core-seconds, on one failure a side. |
| `ties-go-to-higher-nodes` | The edit reorders the chain. The plan crashed the tail and two nodes by number, and failed in 34 variations against 4. | Before a change is blamed, the base runs those plans with their nodes shuffled. If one then tells as much against the base, the bug has only moved. That plan is now inherited. |
| `checkpoint-on-new-chain` | 55 variations failed against 24, and nearly all the difference was on one side. We take it that the added checkpoints open a new way to the old bug. | Nothing: a twin gives the same counts. Demanding four times as many in all would pass a twin of any common bug. |
| Planted bugs that passed | No finding of `snapshot-rename-unsynced` had its symptom. Its fourteen rounds checked 17 seeds. A plain hunt of that build for its properties also missed it, in 60 core-seconds. We stopped a gate with a budget of 120 before its verdict. We did not find out whether `lease-wait-by-applied-chain`, planted at 3 seeds in 1,381, was met. | Nothing. |

We considered shuffling the nodes of every variation. That would dilute a twin, while the old bug struck as often as before. The two mended cases were not gated again in full.

## The two wrong verdicts that remained

Both came again at the first try, with a budget of 40.

**`lease-wait-by-applied-chain` was never searched for.** That gate passed after 66 short runs and 8 seeds, where a plain hunt needs [tens or hundreds of core-seconds](regroupings-and-held-steps.md) of them.
Five rounds ended at an old bug after 3 to 16 runs each, and were charged for starting afresh and for checking those failures. One was charged 24 core-seconds. The last round had 2.9 left.
Now every round has the whole budget. Once the rounds have together used it, one more runs to its limit, so the search costs at most three budgets. Charging only the longest round would still have left this gate 16.

**`checkpoint-on-new-chain` was blamed by the breeding, and our earlier guess was wrong.** Its variations failed 23 times against 6, with no failure of the base alone.
But under 96 plain lucks and loads the same plan failed 14 times against 9: 8 on the change alone, and 3 on the base alone. Every failure installed a snapshot, on both builds.
The edit moves checkpoints, so some timings need a snapshot on one build and others on the other. A child inherits its parent's timing, and only failures of one build have children. So the trials were not independent, as the 1 in 30,000 assumes.

| Option | Outcome |
|---|---|
| Excuse a failure whose run on the base misses a probe of the old bug | Not built. A twin outage reaches a timeout's probe only where it fails, and would pass. |
| Breed a line that tells as much against the base | Not built. It would pass a change that fixes one bug and brings its twin. |
| Breed nothing | Not built. Deep bugs would be undecided. |
| **Before blame that needed children, try up to 1,024 variations of the plan itself** | Chosen. They can only clear, and only at the usual score, which takes at least three failures of the base alone. |

RESULTS

## The two wrong verdicts that remained

Both came again at the first try, with a budget of 40. Neither gate was run again in full after the changes.

**`lease-wait-by-applied-chain` was hardly searched for.** That gate passed after 66 short runs and 8 seeds, where a plain hunt needs [tens or hundreds of core-seconds](regroupings-and-held-steps.md) of short runs.
Five rounds ended at an old bug after 3 to 16 runs each, and all were charged to the budget, one with 24 core-seconds. The last round had 2.9 left. The base repeated the one finding about leases.
Now every round has the whole budget. Once the rounds have together used it, one more runs to its limit, so the search costs at most about three budgets. Charging only the longest round would still have left this gate 16.

**`checkpoint-on-new-chain` is still blamed.** Its variations failed 23 times against 6. Under 96 plain lucks and loads the same plan failed 14 times against 9, so we first blamed the breeding.
A child inherits its parent's timing, and only failures of one build have children, so the trials are not independent, as the 1 in 30,000 assumes. That flaw is real: a toy whose edit only moves a bug to other timings was blamed.
So before blame that needed children, up to 1,024 variations of the plan itself may now clear the change, at the usual score.

But that was not this case's cause. Shrunk again, its plan gave 256 independent variations, of which 42 failed on the change alone, 3 on the base alone, and 22 on both.
The edit keeps every promise on a sound store, but on this base it makes `snapshot-keeps-recent-changes` corrupt data 2.6 times as often under those faults and settings.

| Option | Why it was not built |
|---|---|
| Excuse a failure whose run on the base misses a probe of the old bug | Where both builds installed a snapshot, it was still 5 against 1. And a twin outage, which reaches a timeout's probe only where it fails, would pass. |
| Demand four times as many failures in all | It passes a twin of any common bug. |
| Breed a line that tells as much against the base | It passes a change that fixes one bug and brings its twin. |

A second bug in installing snapshots would give the same counts, words and probes. Only the base's fix tells the two apart, and the gate has no build with that.

## Giving the base its own search

A plan is found and shrunk on the change, and its variations were bred for disagreement. So any edit that moved an old bug's window lost near that plan, and three patches then turned some such losses into passes.
The score now says only that the change fails more often. What follows from that is decided afterwards.

| Step | Rule |
|---|---|
| Duel | No scored variation has children. A fragile plan first gets a search of the change alone, whose best plans are then varied afresh. A run that is the same on both builds counts for nothing. |
| Places | The faults are aimed at every order of the nodes, and at each nearby count of calls. The bug has *moved* if the base has it elsewhere, and the change has no more failing places than the base. |
| Blame | The base gets a search of its own, also from the plan made two and four times as long. If it finds the symptom, the finding is `undecided`. |

Blame survives that last step in two cases. Each build's failures may all reach a probe that the other's never do. Or the plans that were chosen on the *base* may still fail over four times as often on the change.

| Tried | Outcome |
|---|---|
| Pass if plans that fail only on the change fail on the base once retimed a little | No signal. For `heartbeat-at-every-tick`, 10 of 17 did, and so did 9 of 17 that passed on both. For `checkpoint-on-new-chain`, none of either. |
| Blame a change that adds a failing node and keeps the old one | Dropped. An edit that gives a second node the same work has the same runs. |
| Measure "far likelier" on the base's fittest parents | Those lack the jitter with which they failed, so the base might pass them all. It uses the failing plans themselves. |
| Search the base only from the shrunk plan | Together with the row above, it blamed a toy whose base needs an outage 2.5 times as long. |
| End a duel at its first limit if the score is low, or at 8 to 0 | The first passed a bug made eight times as likely. The second held up an edit that only shifted luck. Both now get the longer limit. |
| Count failures of both builds for the change | Not built. It would pass `heartbeat-at-every-tick`, and also a twin of any common bug. |

The figures are in [the results](../docs/results.md#the-gate), and each bug has a file in `bugs/`, from [KT-3](bugs/kt-3-moved-window-clears-a-new-one.md) on.
