# Learning a base's bugs once

## The problem

With [receipts](receipts.md), a harmless change of chainkv against a base with three bugs spent over 1,000 core-seconds on comparing, for a search of 120. Ten of 14 had no verdict after 13 minutes on 32 cores, and three were `undecided`.
Nothing was kept for the next gate. Two rules that had been added to pass more changes also let more look-alikes pass.

## Where the cost went

We timed each step of one gate of `heartbeat-at-every-tick`, on a busy machine. Its search made 2,146 short runs, of which 469 failed, with nine symptoms. Figures are core-seconds.

| Step | Cost | Why |
|---|--:|---|
| Before the search | 30 and more | The base ran seeds, to list its common violations, and every declared bug was replayed. |
| Confirming failures in the search | About 70 | Each ran once to list its symptoms, and again for each. A history that is too hard takes 2.4 s, and 15 of those ran three times. |
| Those 15, once more | 36 | To see whether they had gone past a violation. Each of the others would then have had 66 runs. |
| A filter for a sturdy failure | 5 to 10 | A shrink, and 32 to 128 variations on both builds. |
| A filter for a fragile one | 158 | It came first, and took 1,984 variations. A sturdy failure's filter matched it too. |
| A filter for a reference seed | Over 380 | Nearly half of its shrink went on hard histories, which the shrinker counted as cheap. |

We stopped it there, at the third symptom. So the cost has a heavy tail, and the order of the failures decides it.

The `undecided` answers had another cause. For each symptom, the best of 32 failures was compared closely if it led by three in eight lucks. The best of 32 nearly always does.
It was then shrunk to where the builds differ, and near some such plan any edit of timing makes an old bug a little likelier.

## The design

| Change | Reason |
|---|---|
| A filter is learnt on the base, from the base's failure of the same plan. | It then does not depend on the change, so it can be kept, and needs no comparison. |
| The receipts of earlier gates are the memory. | They are stored already, locally and on a farm. Each is replayed on the new base before it is used, so none can go stale. Only those of the same profile are taken. |
| Short plans that fail on both builds are learnt from first. | Their filters often match the fragile failures. |
| A bug with no filter takes the base's failure of the same plan, if that comes after the same faults. | 23 failures of that gate needed no fault and had no probe of their own, and each was shrunk and compared by itself. |
| A suspect must fail twice as often on the change under 32 new variations, before it is shrunk. | That takes away the luck by which it was chosen. |
| A gate does not recheck a finding that only gates have inherited, while the base has its symptom. | Each gate would run the failures of all earlier ones. |
| Runs with no verdict share 32 lucks, and a search ends such a run at its first violation. | They were the dearest runs. |
| A short run names the symptoms that it went past, and a declaration is replayed only for a failure. | Each saves runs that told nothing. |

## What we took back

| Rule | Why it went |
|---|---|
| Eight failures of both builds outweighed one of the change alone. | A new bug that adds an eighth to a common one passed. |
| A failure too fragile to vary took its receipt from any failure of the base with its faults. | Nothing was known of its probes, so that was a guess. |
| A gate skipped the recorded failures of a finding that was still there. | One of them may be the only run that shows a new bug. |

## Options that we did not take

| Option | Why not |
|---|---|
| Any failure of the base under the same plan, in the same words and after the same faults, is a receipt. | It would save half of the learning. But a change that fixes a bug and brings another at the same place would pass, though a probe tells them apart. |
| Workers match the filters, as for `--ignore`, and record only what is left. | It saves one run in three. But if a change keeps the schedule, the base's run of each failure is what finds a perfect twin. |
| A failure behind an inherited violation counts only if it is `introduced`. | Most rare symptoms are such, but what cannot be decided would pass. |
| Delete the sweep of nodes and calls (`places.rs`). | An edit that only moves an old bug would be blamed, or at best `undecided`. |

## Results

The goals are not shown to be met. No trial has judged the 28 cases of `cargo xtask gate` with this design, and no gate of chainkv has begun with an earlier one's receipts.
Each figure is of one run on a busy machine, in core-seconds.

| On the same 469 failures | Before | With filters from the base |
|---|--:|--:|
| `stale read, by lease`: 5 failures | 164 | 4.5 |
| `money created`: 5 failures | 13 | 24, for three filters where one had done |
| `money destroyed`: one reference seed | Over 380, with no answer | 298. Shrinking for a filter has had a limit since. |
| The hard histories | 36, and their lucks were not reached | 37 with their lucks |
| A filter from a short run | 5 to 158 | Mostly 1 to 10, and up to 152 |

Both runs were stopped before the last symptom was judged. The other changes were not measured by themselves. On the tests' toy, a second gate takes under half of the first one's runs.

| Later trial, from an empty state directory | Outcome |
|---|---|
| `heartbeat-at-every-tick`, on 5 cores | 2,305 short runs and 571 failures. `undecided` after 383, for one `impossible reply`. |
| `acknowledge-at-every-tick`, with 48 jobs on 32 cores | No verdict within 14 minutes, builds included. We have no profile of it. |

## What failed, and what is left

- **Comparing near the whole plan, when nothing fails near the shrunk one.** The `impossible reply` above was `inherited` on the next try. But a whole plan's other faults can lead to an old bug on both builds, and so clear a fragile new one. We reverted it.
  It would be sound if the failure had to reach the probes that mark the base's failures there, and the base had enough of those to tell.
- **The undecided failure came behind an inherited one.** Its run had first broken `agreement`, by the base's bug in snapshots, and the base failed that plan as a `stale read`. Which symptom a corrupt state shows is luck, so such failures are rare, many in kind, and fragile. They are what stands between this design and 12 passes in 14.
- **Filters are learnt one after another,** and each step of a shrink waits for its slowest run, which may be a hard history of 2.4 s. We guess that this, and candidates that were run ahead on 48 jobs, made the last trial so slow. The gate's shrinks now run less far ahead, which is not measured. Learning the symptoms side by side, with a few jobs each, is the thing to try.
- **The floor is about twice the budget** for this base, by arithmetic: 469 failures, three runs each, and 50 ms a run. The search's run that confirms a failure and the comparison's first run are the same run, so one of the three could go.

[The next entry](judging-the-28-cases.md) judges all the cases.
