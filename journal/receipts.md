# Receipts: why a failing run does not count

## The problem

`--ignore`, declarations and [the gate](gate.md) each guessed whether two failures were one bug. Two rounds of patches left five rows of false passes and three of false blame in the README, and some pinned tests demanded opposite answers to identical runs.
The gate was a series of up to 25 campaigns, each with the whole budget. What one round learnt depended on which failure came first, so the same seeds gave 228 failures in 25 rounds with one job, and 153 in 6 rounds with six.

## The design

Nothing claims any more that two failures are one bug. A failing run has a receipt, or it counts.

| Part | Rule |
|---|---|
| A filter (`KnownBug`) | Symptom, wording, needed faults and every probe. One pure function matches a run against it. Declarations, `--ignore` and the base all give this record. |
| Words alone | They give no receipt, unless the symptom names a place in the code. |
| The base's receipt | The same plan failing at the same event, or a saved plan that fails there and has the filter. |
| Counts | They may veto a receipt, and never grant one. |
| The gate | One campaign. Its comparison needs only that campaign and the two builds, so it can be resumed, and has one budget. |

Deleted: rounds, the search for twins by marks, roads, the handling of new probes, stand-ins for families of fault, the exception for `buggify!`, the guess at renamings, and a twin's counts on its base.

## Options, and what failed

| Question | Tried | Outcome |
|---|---|---|
| Should matching make no run at all? | Not built. | A long run has most faults by chance. So the run without the needed faults stays, and its failure needs a receipt like any other. |
| How does one campaign get past the base's bugs? | Shrink the base's findings first, and let workers match filters. Not built. | That pays for filters which a change with the same schedule never needs. The base now runs a few seeds, the hunt goes past their symptoms, and every failure is kept. Those seeds first cost 39 core-seconds for a search of 30, so they get a quarter of the budget. |
| Which probes does a filter demand? | Each that all failures reach and most passing runs miss. | With every probe demanded, `leader.resent` split the testbed's late copy in three tests. A filter now keeps the probes that the fewest passing runs reach, which are those nearest to the bug. |
| One bug under several families of fault | Deleting the stand-ins, and nothing else. | It could never be ignored: four `--ignore`s all gave "a restart", since the shrinker made a crash of each lost message. A failure that is set apart now forbids the faults that it does without. |
| What vetoes a receipt? | Only the variations that fail on one build, four to one, as before. | `heartbeat-at-every-tick` was held up with 1,149 failures against 1,109 in 1,728. A plan is shrunk to where the builds differ, and a gate makes about twenty such comparisons. Eight shared failures now outweigh one of the change alone. So a twin that adds under an eighth to a common bug, after a shift of schedule, is deferred. |
| When is a change blamed? | If a search of the base near the shrunk plan finds nothing. | `checkpoint-on-new-chain` was `introduced`, 17 to 0, though the base has that symptom in many seeds. Blame now also needs that no failure of the base under the unshrunk plans matches the filter. That was not enough: the next trial blamed it for a lost write, 16 to 0 in 896. So a failure under faults is not blamed if the base is known to break its property. |
| A bug that has moved to other nodes or calls | One sweep over both sorts of place. | A bug at one count of calls fails at every node, so the change seemed to have three places for one. Each sort is swept by itself. A window that grows is `undecided`. |
| Histories that are too hard | At most one run in 50, as before. | `apply-before-passing-on-syncs` ended as `unsupported`. The base's `timed-out-write-refused` makes such histories, and a run meets them only since it goes past that violation. Such a run now needs that violation's receipt. |

## Results

No trial has judged all 28 cases of `cargo xtask gate` yet. Three were cut off by their time limits, on 32 cores with a budget of 120. Figures are core-seconds.

| Trial | Cases with a verdict | Planted bugs | Harmless edits |
|---|--:|---|---|
| The first version, after 12 minutes | 11 of 28 | All 8 failed, 7 as `introduced`, for 265 to 422 each | `longer-memory-of-delays` passed for 395. `apply-before-passing-on-syncs` was `unsupported`, and `checkpoint-on-new-chain` `introduced`. |
| With the next changes above, after 11 minutes | 2 of 16 | | `ties-go-to-higher-nodes` was `undecided`, 27 to 9 in 64. `checkpoint-on-new-chain` was `introduced`. No other had a failure without a receipt when it was cut off. |
| The design above, after 13 minutes for the harmless edits and 7 for the planted bugs | 15 of 28 | All 11 failed, 9 as `introduced`, for 386 to 667 each. `confirm-ignores-boot-id`, `snapshot-rename-unsynced` and `lease-wait-by-applied-chain` were cut off. | `longer-memory-of-delays` passed for 508, and `fresh-request-goes-last` for 1,746. `checkpoint-on-new-chain` (17 to 1 in 32) and `heartbeat-at-every-tick` (365 to 303 in 736) were `undecided`. Ten were cut off, each after 1,067 to 1,620 of comparing. |

With `ties-go-to-higher-nodes`, three harmless edits have been `undecided`, so the goal of 12 passes in 14 is probably missed. A harmless gate also costs far more than the earlier design's mean of 713, though that had a budget of 40.
We have not measured where the cost goes. Each filter takes a shrink and a comparison, a gate makes about fifteen, and none is kept for the next gate against that base.
The veto of `heartbeat-at-every-tick` is for a fifth more failures. Demanding that the change fail twice as often in all would lift it, and defer more twins; that was not tried.

[The next entry](learning-a-base-once.md) measures that cost, and takes back the weight of shared failures.
