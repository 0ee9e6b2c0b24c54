# What the search costs on 30 held-out bugs

**Problem.** [The specialists](specialists.md) were measured on bugs whose patches had been read. The goals needed bugs that the search never saw:
with only a client's checks, the default hunt should be 3 times cheaper than 355af21's `--guided` from cold, and 10 times with a corpus.

**Result.** It is **4.8 times cheaper from cold**, which meets the first goal, and **7.5 times with a corpus**, which misses the second.
The gain is uneven. On chainkv it is only 1.7 and 3.2. Four bugs gained 190 to 5,800 times from cold; without them the gains are 2.1 and 3.7.

| Geometric mean, core-seconds | 355af21 | ad0b8ad, cold | Gain | With a corpus | Gain |
|---|--:|--:|--:|--:|--:|
| All 30 | 241 | 50 | 4.8 | 32 | 7.5 |
| The 19 that cost over 100 in screening | 683 | 66 | 10.4 | 58 | 11.8 |
| The other 11 | 40 | 31 | 1.3 | 12 | 3.5 |
| chainkv, 14 | 162 | 96 | 1.7 | 51 | 3.2 |
| raft, 7 | 161 | 25 | 6.5 | 14 | 11.9 |
| omnipaxos, 9 | 611 | 31 | 19.6 | 30 | 20.5 |
| Bugs found at all | 26 | 27 | | 28 | |

Resampling the trials gives 95% intervals of 3.9 to 6.1 and 6.0 to 9.7 for the overall gains. Resampling the bugs gives 2.2 to 13 and 3.0 to 19,
so another 30 bugs could well miss the first goal too. The median bug gained 2.1 and 7.9.

## Method

The bugs were written without reading the search, and each has a plan that shows it to a client. [`zoo/held-out`](../zoo/held-out/README.md) has them, the commands
and every trial. Both testers ran the same node code: 355af21's store and raft example, and the omnipaxos example. The search was not changed afterwards.

Each bug had five trials on new seeds, on one core, capped at 900 core-seconds. A find is a violation of `linearizability` or `liveness` whose plan passes without the patch.
A cost is all CPU time over all finds, and twice the time spent if there were none. Each system's corpus came from one core-hour of 751bdf7's default hunt on the bug-free code,
which is not in the costs. Each trial had its own copy. One trial with a corpus was stopped shortly before its cap, and counts as a miss.

What could bias the comparison:

- **The dear bugs were chosen by the old tester's costs,** on other seeds, so they include its blind spots.
- **The old `--guided` checks no reference seeds,** which find two of the four great gains quickly even with 355af21: `checkpoint-before-its-entry` in 1.3 core-seconds and
  `waiter-slot-wraps` in 9.6. Against whichever of 355af21's two modes was cheaper for each bug, the gains are 2.9 and 4.6.
- After a failure that does not count, the old hunt started again, while the new one kept its corpus. That happened nine times to the old one, on three bugs.
- Each tester had its own clients and checks. The old builds ran most of chainkv's internal checks and discarded the verdicts; the new ones skip those checks.
- chainkv had each tester's best build: profile-guided then, link-time optimised now. The examples had neither. The machines' speeds differed by up to a factor of two.

## Every bug

Costs are in core-seconds, with the finds in brackets if fewer than five. Bold is dearer than 355af21, and † cost over 100 in screening. A gap under threefold may be noise.

| Bug | 355af21 | Cold | With a corpus |
|---|--:|--:|--:|
| chainkv: repeated-register-clears-lanes | 3.3 | **8.9** | 1.6 |
| chainkv: sealed-member-answers-probes | 17 | 8.8 | **96** |
| chainkv: abandoned-copy-stays-writing | 33 | 24 | 2.0 |
| chainkv: scan-ignores-waiting-deletion | 45 | 16 | 3.4 |
| chainkv: three-blank-disks-recover † | 76 | 51 | **121** |
| chainkv: lent-log-not-checksummed | 102 | 71 | 10 |
| chainkv: snapshot-ends-with-changes-owed | 110 | 71 | 49 |
| chainkv: lost-session-means-no-effect † | 279 | 33 | 11 |
| chainkv: snapshot-keeps-first-version † | 303 | **981 (3)** | **974 (3)** |
| chainkv: trimmed-fetch-stays-under-way † | 308 | 271 | 41 |
| chainkv: read-joins-open-round † | 476 | 224 | 243 |
| chainkv: write-reply-ignores-session † | 967 (3) | 193 | 196 |
| chainkv: lease-wait-credit-kept † | 1,152 (3) | 207 | 75 |
| chainkv: lease-wait-by-wall-clock † | never | never | never |
| raft: snapshot-refuses-covered-writes | 22 | 5.9 | 1.9 |
| raft: read-cache-survives-snapshot | 42 | **333** | **500 (4)** |
| raft: dropped-reads-keep-their-places | 57 | 15 | 1.1 |
| raft: read-joins-pending-round † | 81 | 5.6 | 0.7 |
| raft: waiter-slot-wraps † | 192 | 0.1 | 0.2 |
| raft: torn-new-log-stops-boot † | 388 (4) | 37 | 132 |
| raft: read-lease-outlives-voter-restart † | never | never | 4,324 (1) |
| omnipaxos: ballots-synced-before-entries | 5.4 | **8.0** | 4.7 |
| omnipaxos: newest-duplicate-delivered † | 54 | **67** | **119** |
| omnipaxos: read-shares-logged-read † | 118 | 5.4 | 14 |
| omnipaxos: catch-up-skips-swapped-writes † | 402 (4) | 22 | 12 |
| omnipaxos: peer-boot-never-updated | 1,586 (2) | 795 (3) | 192 |
| omnipaxos: checkpoint-before-its-entry † | 1,652 (2) | 1.9 | 4.7 |
| omnipaxos: long-record-taken-for-torn † | 4,091 (1) | 0.7 | 3.1 |
| omnipaxos: long-suffix-cut-short † | never | 47 | 7.8 |
| omnipaxos: boot-compacts-in-place † | never | never | never |

## What each part adds

The 27 bugs that were found from cold had 2 to 13 trials of 120 core-seconds in each configuration, without a corpus. Specialists were switched off in groups, to afford enough trials.
A figure is the cost over that of the default hunt, so above 1 means worse. The short cap understates large losses.

| Configuration | All (95% interval) | chainkv | raft | omnipaxos |
|---|--:|--:|--:|--:|
| `--guided`: no reference seeds | 0.58 (0.45 to 0.76) | 0.6 | 0.7 | 0.5 |
| `--blind`: only reference seeds | 5.1 (4.0 to 6.7) | 3.6 | 20 | 3.4 |
| 355af21's default, which is only reference seeds | 6.9 (5.0 to 8.9) | 3.8 | 27 | 6.6 |
| No reads after writes | 2.3 (1.8 to 3.0) | 1.2 | 6.0 | 3.4 |
| No specialist but `random` | 1.4 (1.1 to 1.8) | 1.7 | 1.9 | 0.9 |
| No `rare_features` | 1.0 (0.8 to 1.3) | 1.0 | 1.0 | 1.0 |
| No `extreme_settings` | 1.0 (0.8 to 1.3) | 0.9 | 1.4 | 1.0 |
| No `lost_writes` or `crash_points` | 1.0 (0.8 to 1.3) | 1.0 | 1.9 | 0.7 |
| No `near_misses` or `stale_reads` | 0.9 (0.7 to 1.1) | 0.8 | 1.0 | 1.0 |
| No `message_races`, `role_changes` or `unreliable_cluster` | 0.9 (0.7 to 1.1) | 0.9 | 0.7 | 0.9 |
| No signal but `probes` | 0.9 (0.7 to 1.2) | 0.7 | 1.7 | 0.9 |

Reads after writes give the largest gain, and mostly on the examples. The specialists help together: with `random` alone 20 bugs were found, and with all of them 25.
No single group shows in the mean, and nor do the seven other signals. At least one bug does depend on them: `torn-new-log-stops-boot` was about fifteen times dearer without the two disk
specialists, and was not found with `probes` alone. The default hunt costs 1.7 times what `--guided` does, which is more than the quarter given to reference seeds explains.

## Failures without a planted bug

The bug-free builds passed 900 core-seconds of the old search and a core-hour of the default hunt, for each system. But the trials, 57 core-hours in all, met 19 plans that also fail without their patch.
None was counted as a find.

- **The omnipaxos example could stop accepting writes for good** (6 plans, from both testers). The mistake was in our sessions, and has been fixed. In the plan that was read, each follower
  sends `PrepareReq` and `Promise`, and then accepts an `AcceptSync` that was already on its way. The leader forgets the follower's earlier promise on `PrepareReq`, and the new one is lost.
  The leader sends `Prepare` again and again, but in `omnipaxos` 0.2.4 only a recovering follower answers a repeated one. Over TCP both ends would see the connection break, and `reconnected` would make the
  follower recover. Our sessions told only the receiver; each message now carries a count of the gaps that its sender has found. As a check, the fix was switched on only after the cluster was stuck:
  the run was the same until 3.5 s, and then writes succeeded. The bug is kept as `examples/omnipaxos/zoo/sender-not-told-of-loss.patch`. The other five plans were not kept, and so not tried.
- **355af21's store could not read its keys back** with slow reads and long values (13 plans, all from the new tester). This looks like `cold-read-outlasts-its-client`, which has been fixed,
  and the plans pass on the present store.

## The folder of these bugs

Thirty bugs that were written without reading the guided search, to measure it by: 14 in chainkv, 7 in the raft example and 9 in the omnipaxos example.
[The journal](held-out-bugs.md) has the results. This folder is a record. The patches apply to 355af21's systems and not to the present tree,
and CI does not check them. A search that is tuned on these bugs needs new ones to be measured by.

| File | What it is |
|---|---|
| `SYSTEM/NAME.patch`, `NAME.plan.json` | A bug, and a plan in which a client sees it. The plan passes without the patch. |
| `SYSTEM-clients-only.patch` | Silences the internal checks, for 355af21's tester, which has no `--properties`. |
| `prepare` | Makes a source tree in which the old or the new tester runs those systems. It needs the repository's history. |
| `results.tsv` | Each bug's cost in core-seconds, and each trial's: 355af21's `--guided` (`old`), and ad0b8ad's default hunt without a corpus (`cold`) and with one. `>` marks a miss. |
| `ablation.tsv` | Trials of 120 core-seconds, with parts of the search switched off. `all` is the default hunt. |
| `waits.jsonl` | How long 71bb675 took to find the five dearest bugs, on 1, 8 and 64 cores. |
| `omnipaxos-stuck-without-a-patch.plan.json` | A real failure of that omnipaxos example, which the trials met. The present example has been fixed. |

To repeat the trials for chainkv:

```sh
zoo/held-out/prepare new ../new ad0b8ad
(cd ../new && cargo build --release -p reprise-cli)
driver=../new/target/release/reprise
cargo xtask search-cost build --driver $driver --tree ../new --into ../builds \
    ../new/bugs/chainkv/*.patch -- --package chainkv-sim --optimised

only="--properties linearizability,liveness"
$driver hunt --build ../builds/clean $only --budget 3600 --corpus ../corpus
trials="cargo xtask search-cost run --driver $driver --builds ../builds $only --out ../trials.jsonl"
$trials --label cold
$trials --label corpus --corpus ../corpus
cargo xtask search-cost report ../trials.jsonl
```

For 355af21, use `prepare old` and that tree's driver, build without `--optimised`, and add `-- --guided` to the trials. The examples' packages are `raft-example` and `omnipaxos-example`.
Their new builds had `CARGO_PROFILE_REPRISE_LTO=false` and `CARGO_PROFILE_REPRISE_CODEGEN_UNITS=16`, to match the old ones. For the ablation, add `--cap 120 -- --profile FILE`,
where the profile's `[guided]` table sets `shares`, `signals` or `read_after_write_percent`.
