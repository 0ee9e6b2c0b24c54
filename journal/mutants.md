# What mechanical mutants showed

**Problem.** The zoo's bugs were all chosen by people who knew the store. A random sample of
cargo-mutants' edits is chosen by nobody. The latest figures are in [docs/mutants.md](../docs/mutants.md).

## The first sample: 150, at `d3054d5`

**Cost.** We expected compiling to dominate. A cold build took 96 core-seconds, but with only the
store's crates compiled incrementally, the next two took 11 and 3 (at `opt-level=2`; the run itself
kept the usual level, for cheaper seeds). Survivors dominate instead: all 103 blind catches together
cost 466 core-seconds of hunting, and the 47 others over 5,000.

**What we learnt.** 70% were caught. Only one survivor is known to endanger an answer. Most of the
rest live because the store repairs itself: one changed its chain 204 times as often, completed 98%
of the operations, and passed every check.

**Options.**

| Option | Outcome |
|---|---|
| Judge the store at rest, after it has recovered | Taken, as `economy`. In 2,000 short seeds of the real store, no chain was started later than 2 s after recovery, so a limit of 10 leaves room. Catches 3. |
| Compare the log's size with the settings | Taken. Catches 2. |
| Check that a status fits itself | Taken. Catches 2. |
| Fail a START during a lease, even if nobody reads | Taken. It catches the skipped lease wait in 47 and 12 core-seconds of guided search; the old check missed it in 60 and in 300. |
| Demand service in quiet gaps between faults, or while a minority is down | Not built. Four seeds in five use `buggify!`, and 14% of the real store's operations end unknown, so a bound that raises no false alarm needs more study. It was the largest gap left. |
| Compare a mutant's totals with the real store's | Not counted as catching: a user has no second store to compare with. |

With the new checks the store passed 1,000 fresh reference seeds, 8,086 guided runs, and 500 short
seeds with the shortest timeouts, the longest delays and no pinned log.

**A wrong report.** A loop that never ends, and allocates, was reported as nondeterminism: one run
met the CPU limit first and the other the memory limit. Two such deaths at the same event and hash
now agree (`b367a62`).

**A catch that was not one.** One survivor's second guided hunt ended in "lease granted despite
skew". We first took it for the false alarm that `2094629` had fixed, but it stayed with that fix,
and its plan fails without the mutant too. The tail measures each member against its own wall clock.
That ran 1% slow during a round of 317 ms, so two members 502.5 ms apart seemed to be within 500. No
read is wrong for it, since the lease rests on monotonic clocks. The mutant counts as a survivor.

## Closing classes of gap

**Problem.** That sample ended at 72.9%, or 78.5% with checks written for its survivors, against a goal
of 90%. A second sample, of 250 at `94d4e64` with 25 seeds each, left 52 survivors with other traces.
They ignored a setting, left to a timeout what could be done at once, or served badly during a fault.

| Option | Outcome |
|---|---|
| Judge every stretch of a run by the faults in force | Taken. A check asks `Inspector::strikes` only once it has a suspicion, so the new checks take about 1% of a run's CPU. |
| A siege: one long fault in the plan's longest lull | Taken. A safe bound on an outage is 18 s or more, and other faults last 20 s at most. Lengthening them all would have changed every seed's work. |
| Measure a node's heap in the allocator | Not built. A handler's allocations mix with the simulator's, and the engine's fixed costs would hide limits of 32 KiB. We bound the queues instead, by the wire and the synced log. That leaves out the lender's, and three mutants survive for it. |
| Tell a natural delay from a needless one, on the wire | Not built. Timing is judged only where the settings make every delay short, which is four seeds in ten. |
| Fail at the first lapse | No. It would hide the wrong answer that often follows, so the lapse waits for the end of the run. |
| Spell `MSET` and `MGET` as transactions | Taken. It tests `MULTI` with no change to the model. |

**Real bugs.** One of the first 240 seeds showed that a head with a stuck disk stopped all writes, and
three of 5,000 more that a deaf head did. We had believed that any one node could fail in any way. Every
earlier seed passed, because those faults ended before the calm. Three of two million seeds then showed a
chain being picked again and again around a node that heard only its head.

**Margins.** Each limit that allows for luck is also a stat. In 10,100 reference seeds and 30,000 short
ones with a siege, no count of lapses went above 1, where 3 to 12 are let pass, and the longest outage
was 7 s. A few needless changes came from heartbeats that were older than the chain, and are now excused.

**Our wrong guess** was that those limits were the risk. Every false alarm came from a rule that we took
for exact: three from the count of a snapshot's memory, and one from a report by a later process. Over
15,000 reference seeds had passed them. A profile dense with reordering showed one in 414 of 3,000 short
seeds, in seconds. Try a new check under such profiles, and not only on more seeds. That count also
rested at first on `disk_version`, which tracing changes, so a catch was reported as nondeterminism.

**Result.** A fresh sample of 250 gave 78.1%, and 72.1% with the new checks off. From the second sample's
survivors we had expected some 87%; the mutants that it had not held gave 75.8%. Of the 51 that survive, 33
break no promise. To catch those, a check would have to repeat the store's tuning, and would fail at each
change of it. The other 18 are worth closing: a lender's memory, and steady load far from any fault, come first.

## Judging a node by what it knew

**Problem.** Most of those 51 had one thing in common. The checks excused whatever a fault could explain,
let a few lapses pass, and judged timing in four seeds of ten. A store that repairs itself slips through that.

| Option | Outcome |
|---|---|
| Lower those limits, or excuse less | Not tried. That is where a rare false alarm would come from. |
| Follow on the wire what each process has been told, and hold it to that | Taken, as `conduct/talk/`. A node that proposes while it knows of a rival is wrong under any fault, so one lapse is enough and every seed is judged. Most of the old survivors that it catches fell within ten seeds. |
| Decode only a sample of acknowledgements | No. A late one would then look like progress. |
| Have the store announce what it holds for catching up | Taken, in place of the allocator. It is the store's word, but not the figure by which the store decides. |
| Count each process's syncs, errands and disk calls | Taken, as `Inspector::disk_work`. |
| Check that slow lookups lead to jobs | Built, and dropped before it landed: warming had given way to errands. |
| Give some seeds settings that go together, such as a slow rebuild | Not built. Such a seed cost 1.05 s against 0.35, and guided search caught four of the six mutants of memory and loans without. |
| A rare value of 32 to 64 KiB | Taken, in 3% of seeds, which it makes 8% dearer. |
| Aim stray writes at a batch's first byte | Not built. A batch's number would still give it away, so we saw no harm for a check to find. |
| Aim drift at the edge of the skew bound | Not built. That mutant survived again. |

**Cost.** Three pairs of 300 seeds, side by side on a busy machine, took 3.3, 2.7 and 0.8% more CPU with
these changes than without. A profile puts the checks' own code at 0.7%, before the messages that they decode.

**False alarms.** One showed, in the first 30 seeds after a change: the heartbeat that follows a chain's first
commit comes from no tick, so the stall may not have been forgotten yet. Reading found more: an order to
recover that names a dead process, a proposal that waits for 64 checkpoints or a long snapshot, and a node that
still remembers a slow sync. As the checks grew, 34,000 short seeds of dense profiles and 3,200 core-seconds of guided
search passed, and 4,000 reference seeds passed the last of them. Proposals that were given up never went above one
in a run, where two are let pass. The one that we traced was a newcomer that had copied past the chain's log.

**Result.** A fresh sample of 250 gave 88.0%, and 86.0% for the mutants that no earlier sample had held. We had
read the list of edits to the protocol while writing the checks, though not their fates. The new checks were the
first to catch 52; we did not measure how many of those the old ones would have caught too.

**Our wrong guess** was that one check of stalls could replace two. An earlier one demanded that the chain
really changes when a member's checkpoints stop. We removed it for one that only demands a complaint, and a
mutant survives that complains and never proposes. That, and an operator who recovers a cluster after
first boot, come next.
