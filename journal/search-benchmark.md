# A new benchmark for the search

## The problem

The earlier held-out bugs have been read and hunted, so they can no longer tell whether a change to the search is general.
None of them is in Raft. [The new benchmark](../zoo/benchmark/README.md) needed about eight deep bugs in each example,
to compare the search with its baseline, `aa1cdfea`. This entry describes no candidate, since even the dropped ones
would hint at the held-out half.

## Raft and omnipaxos

The bugs were written from the examples, the omnipaxos library, the clients, the profiles and the plan format. The search's code,
studies and journal entries were not read. The kinds are model-labelled.

Each candidate had one default hunt of ten core-seconds, from an empty corpus, with only linearizability and liveness and no
shrinking. That used the simulator of `3e277cac` and the driver of `17e23118`, on builds without `--optimised`.

| | Raft | omnipaxos |
|---|--:|--:|
| Candidates | 14 | 22 |
| Found in ten core-seconds, and dropped | 7 | 17 |
| Core-seconds to find those: least, median, most | 0.3, 3.0, 8.3 | 0.4, 1.3, 9.1 |
| Kept | 7 | 5 |
| For tuning, and held out, by a random draw | 3, 4 | 3, 2 |

That is twelve bugs where sixteen were wanted. They are of eight kinds, and no kind has more than three.
Every failure that dropped a candidate passes on the clean build, so the hunts found no real bug.

Each plan is a story written by hand, with its luck and a few timings drawn until a client saw the bug. At `5305caa7`,
`reprise zoo --check` proves all twelve. They fail under 1 to 16 of 16 lucks with the patch, with a median of 14, and under none without.
Two fail under fewer than three, and may need a new luck when the simulator's draws change.

All twelve patches apply to the baseline and compile there, and eleven plans fail there too. No plan was found for the other, whose
`Baseline` header says so. It would flatter any newer search, so it stays out of the comparison.

### What went wrong

- The guess that three coinciding faults make a bug deep was wrong. Of the first twelve candidates for omnipaxos, ten were dropped.
- One candidate outlasted its hunt only because its faulty branch never ran. Writing its plan showed that. Once mended, it was found in 0.4
  core-seconds. A miss means nothing without a plan.

### What may bias a result

- One short hunt is a noisy filter. Some kept bugs may cost under ten core-seconds on average.
- The filter keeps what today's search misses, and eleven candidates were written after seeing which of the earlier ones had been dropped.
  That favours any search that differs from today's.
- Before any bug was written, the whole of the request for a better search was seen by mistake, and not only its first item. It outlines
  ideas for the search, among them delivering old messages again after a boot, and faults for leases and rare states. No bug was
  meant to suit them, but the kind `stale message` may gain from the first. Give the mean without that kind too.
- Some ideas were used in both systems, so the two halves are not wholly independent.

## chainkv

Eighteen more bugs were needed to make thirty. They were written from the store, its manual, its reference profile, its workload, its liveness check and the zoo's summaries and plans.
The search's code, studies and journal entries were not read, nor the plans that its hunts found. The kinds are model-labelled.

Each candidate was a plain patch, and had one hunt as above, on one core, with the simulator of `0192c7f5`. Two hunts that missed made 217 and 372 short runs.

| | First batch | Second batch |
|---|--:|--:|
| Candidates | 31 | 9 |
| Found in ten core-seconds, and dropped | 10 | 3 |
| Missed, but dropped for having no plan, or one that fails under at most 2 of 16 lucks | 3 | 1 |
| Kept, but not shown at the baseline: for tuning, and held out | 4, 1 | 0, 0 |
| Kept for the comparison: for tuning, and held out | 5, 8 | 4, 1 |

The thirteen finds took 0.3 to 6.7 core-seconds, with a median of 2.4. Each passes on the clean build, so the hunts found no real bug.
Each batch was split by one random draw. No kind has more than five bugs in the whole benchmark.

At `a9352839`, `reprise zoo --check` proves all 23. They fail under 2 to 16 of 16 lucks with the patch, with a median of 13, and under none without.
All 23 compile at the baseline, six of them by a patch in `baseline/`. The plans of the eighteen fail there too, under 3 to 16 of 16 lucks, and pass without the patch.
With the examples' bugs, the comparison has 15 new bugs for tuning and 14 held out.

### What went wrong

- Five bugs of the first batch need a fault that the baseline's simulator lacks. That showed only after the split, when their plans were tried there.
  They are kept with a `Baseline` header and are in no list. The second batch took their places, so most of it went to tuning.
- A switch between candidates in one build was not tried. A patched build took 14 to 30 s, and so each hunt ran on the very mistake that is kept.

### What may bias a result

- As before, one short hunt is a noisy filter, and it keeps what today's search misses. The second batch was written after seeing which of the first had been dropped.
  No candidate was hunted with the baseline's search, so some may be easy for that.
- A plan shows that a bug can be reached, not that any search reaches it in 400 core-seconds. A bug that both versions miss pulls their ratio towards 1.
- The reference profile, the manual of faults and the workload's directed clients tell a little of the search: the names of its strategies, two faults that it uses, and that it aims operations at nodes.
  No plan uses those faults or operations.
- Some bugs of the two halves are in the same part of the store, or their stories begin alike, so the halves are not wholly independent.
