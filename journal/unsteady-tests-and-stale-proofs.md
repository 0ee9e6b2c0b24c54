# Unsteady tests, and stale proofs

CI had refused a tree that it had passed, for [a ratio that four cores decided](tests-that-race.md#a-ratio-that-four-cores-decided). So we looked for other tests that can fail by chance.
Most of the zoo's proofs had also not been run since the store's health was redesigned. All of this had about four cores of a machine with 32, whose load was 65 to 160.

## Repeating the tests

We read the command's and the farm's tests that had changed since the last tree that landed, and older ones that use fresh seeds or `--budget`. Then we ran these, at a load of 65 to 100. **None failed.**
The tree was 54f8f9e5, so later changes to the search and the gate were not repeated like this.

| Tests | How many | Times |
|---|--:|--:|
| `reprise-cli::driver`, without `zoo::` | 241 | 1 |
| Those of them that are cheap, and depend on fresh seeds, CPU time or several jobs | 18 | 25 |
| `reprise-cli::executables` | 348 | 1 |
| The farm's new tests of gates, releases and lines | 15 | 6 |
| The rest of `reprise-cli::farm`, and all of `reprise-farm` | 782 | 1 |

That is weak evidence. The test that CI refused failed once in 40, and 25 repeats would miss it about half of the time. Where a test limits a number, measuring the number says more. In 14 hunts each:

| Number | Its limit | Seen |
|---|---|---|
| Short runs' share of the CPU time, with `--first --budget 3` and with `--budget 2` | Under 0.92 | 0.77 to 0.81, and 0.75 to 0.80 |
| Seeds, with `--first --budget 0.5` | Exactly 1 | 1 |
| Short runs for each second run, with `--budget 2` | At most 128 | 44 to 53 |
| Second runs, with `--guided --seeds 0..2 -j1` | 5 to 12 | 10 |

Reading found one kind of race, which was not seen to fail. With `--first` and two jobs, timing chooses the seed. Tests of executables then demanded an exact number of faults in its shrunk plan, or certain words in its explanation.
Those now use one job, and no assertion changed. One also began from fresh seeds, and now uses `--runs`. This does not free them from luck, but one tree now gives them one verdict.

Some tests can still differ between two runs of one tree. We left them, since the default hunt is what they test, or since one job might overrun their time limits:

- `races::*_found*` hunt from fresh seeds, with 600 core-seconds for a find.
- The acceptance test `a_bug_that_is_not_in_the_zoo_is_found_shrunk_replayed_and_its_fix_verified` uses `--first` with two jobs.

We did not run the acceptance suite. CI then failed one of its tests, `a_leak_that_soon_settles_is_found_and_named`, so that was the wrong part to leave out.

## Three salts

A test program reads `REPRISE_SALT` as it runs, so only builds need compiling again. The simulator's 350 tests and the 95 of triage took about a minute for each of the salts 1, 2 and 3, on that same tree. Two runs of the 1,335 failed, and neither test has been mended:

| Salt | Test | What happened |
|---|---|---|
| 1 | `streams::a_fault_on_one_kind_leaves_the_others_alone` | It counted 9 pings in a second, and demands 10. We did not trace it. |
| 3 | `origin::a_new_bug_is_not_hidden_by_plans_that_name_what_the_change_added` | The change's new bug was `introduced`, which is true. The test demands `undecided`. |

The command's tests and the store's schedules were not run under salts. Nor were the modules named `slow`, or `cargo xtask replan --check`.

## The zoo

`cargo check` took about 3 s for each of the store's 180 patches, leaks and harmless edits included. One, `forced-recovery-keeps-own-log`, still applied but named a variable that was gone. `zoo --apply-only` cannot see that.

`zoo --check` reached 68 of the 152 bugs: first the 18 whose patches had just been ported, and two that were in doubt, and then the others by name. It ran on the final store, with the simulator from just before the search's last changes. **Eleven were stale.** Five of those are mended:

| Bug | What hid it | Change | Fails under |
|---|---|---|--:|
| `deaf-head-stops-all-writes` | Pings now find a silent member in 0.2 s. | The patch removes that rule too. | 16 of 16 lucks |
| `slow-link-stays-in-chain` | The same | The same | 16 of 16 |
| `proposer-waits-for-a-member-that-is-ahead` | The same | The same | 1 of 32 |
| `proposer-waits-on-a-wiped-source` | The proposal now begins sooner, and gave up before the plan's losses ended. | They last 400 ms, and not 1,300. | 16 of 16 |
| `forced-recovery-keeps-own-log` | A later assertion stops the log from being cut. | The patch removes that too. | 16 of 16 |

The other six pass with their patches under each of 512 lucks: `boot-commits-whole-log`, `boot-keeps-longer-stale-log`, `copier-commits-past-match`, `count-has-no-time-limit`, `last-copy-is-cut-off` and `starved-node-leaves-late`.
In `starved-node-leaves-late`, pings remove the node at once, but taking that rule out was not enough. We did not diagnose the rest. Reading `replay --logs` of the patched build showed each other cause in a minute or two, so begin there.

Among the proofs that hang by a thread are `head-logs-requests-too-late` (1 of 176), `damaged-copy-fills-disk` (1 of 384 lucks), `boot-takes-installed-copy-for-partial` (1 of 336) and `half-deaf-node-spoils-every-chain` (1 of 96).
Each of the six that CI proves fails under at least 3 of 16. Of the 48 that were taken by name, five were stale, so expect about 9 more among the 84 that were not run.

## What failed

Six lanes of proofs at a low priority finished three in nine minutes, since each new slot had first to compile the simulator. Two lanes in slots that were already warm proved two to three a minute.

We found no saving in CI's time that was both safe and measurable on so busy a machine, and changed nothing there.
