# Checking every promise of the store and the farm

The checker wrote none of the code, and its judgements are model-labelled. [The page of promises](../docs/promises.md) has the result for each promise. This file has the counts, and what was not run.

## The problem

The roll, `chainkv move`, IDs that are kept for good, reading once, quick failover, the farm's marks, gates as jobs and standing hunts had each been tested only by its author.
The earlier recording check of the store knew disks but not machines. It never replaced a seat, moved a directory, upgraded or ran `recover`, so it could not have broken the roll.

## What was added to the checks

| Check | Addition |
|---|---|
| The store's record | A node's machine, with its seat and its disk, is replaced by a new one or by an earlier one. One or all five directories are moved. After a restart of all five, other machines stand in for any of the members, some with an old copy of the data. An operator recovers from one member. The cluster begins on an earlier release, and is upgraded under load. Caches are tiny and reads slow. Each client's oldest IDs are repeated last of all. |
| The store's stories | Upgrades and backups with the programs of 3b9bb35, aa1cdfea, 38dd6d1f and 9fe8da5a; moves; the bytes that each node reads for a cold write; and three million newer IDs. |
| The farm's stories | Six kinds of change, of which four bring a bug, are judged against a base with an open bug, beside a standing hunt. PostgreSQL is taken back to a copy that is a few seconds old, with and without gates. |

## The records

The checks were made at the start, on 6b452883, and again after most of the fixes, on 0982c247. The store's record was made a third time on 8dfba2db, which has the last change to its server. The farm's own code has not changed since 0982c247, but two later fixes of the driver were not checked.
All ran on eight shared cores, while the machine had two to four times as much work as it has cores.

| Check | 6b452883 | 0982c247 | 8dfba2db |
|---|---|---|---|
| The store's record | 18 runs, 4,378,600 operations | 8 runs, 1,120,007 | 5 runs, 980,144 |
| Upgrades, of the four formats | 8 | 4 | |
| Backups of the four formats, restored | 4 | 4 | |
| Stories of moves, of reading once, and of late IDs | 1 each | 1 each | Moves |
| The farm's record on one PostgreSQL | 62 commands, 41 faults | 40 commands, 40 faults | |
| The same on `farm up` | | 24 commands, 11 faults | |
| The same on three members | | 30 commands, 41 faults | |
| Gates under faults, beside a standing hunt | 52 | 24 | |
| Failures that the database forgot, and got back | 1,575 | 555 | |

**Nothing was lost, doubled or answered wrongly in any of them.** The earlier break of the farm's record, on which example a finding keeps, did not come again.

- The first 18 runs had 326 kills, 34 machines that were replaced or came back, 55 moves, 4 recoveries, 3 upgrades and 82,650 late repeats. Other machines stood in after 27 restarts of all five. The cluster waited in 25 of those, and served every write in the other two.
- Six of the 76 gates ended with exit status 2 while the database was being taken back. Each said that the farm no longer knew its campaign. The other 70 had the right verdict.
- A cold `INCR` read 7.7 KiB at its client's node, and nothing elsewhere. In the second run two other nodes read 1.3 KiB each, which was not traced.
- A single failure stopped writes for a median of 0.15 s and at most 0.46 s in the first record, and for 0.22 s and 0.99 s in the second, when the machine was busier. [Five machines](five-machines.md) are the better measure.

## The reproductions

These are the scripts of the earlier audits, which are not in this repository. Each ran on 6b452883 or 0982c247. The last few used the driver of 0982c247 with the simulator of 79c6878e.

| Scripts | Count | Held | The others |
|---|--:|--:|---|
| Later bugs of the store: `chain`, `quorum`, `engine`, `clients`, `admin` | 44 | 44 | All held on both commits, and the first two groups on 8dfba2db too. |
| Later bugs of the farm: `fleet`, `team`, `flood`, `outside` | 41 | 41 | |
| Later bugs of the simulator: `replay` | 12 | 12 | |
| The audit of the store: `store`, `protocol`, `operator` | 51 | 51 | |
| The audit's `upgrade` | 7 | 7 | |
| The audit's `farm` | 32 | 31 | FARM-10 |
| The audit's `security` | 19 | 18 | security-5 |
| The audit's `executables` | 27 | 27 | |
| The audit's `simulator` | 15 | 11 | SIM-6 and 8. SIM-12 is counted as held. SIM-13 and SIM-14 had not ended when time ran out. |
| The audit's `tester` | 45 | 42 | tester-31, 39 and 40. tester-9 is counted as held. |

| Script | What happened | Judgement |
|---|---|---|
| FARM-10 | It crashed as it tried to flip a bit in an empty file, which its kill had left in the spool. | The script is wrong. A copy that skips empty files held, in one run. `a_spool_that_is_damaged_or_of_another_version_or_farm_is_kept_and_not_believed` covers the same. |
| security-5 | Its stand-in for a build cannot answer the request `fit`. | The script is unfit. A copy that answers it held, with all 2,125 failures recorded. |
| tester-39 | It ignores a bug that needs no fault and has no probe, which now exits with 2 by design. | The script is unfit. `an_ignored_finding_is_counted_and_listed_but_ends_no_search` replaces it, but is **not as strict**: it does not count two ignored symptoms in one run. |
| tester-40 | Of 159 plans in the corpus, at most 31 had run twice. | The promise was withdrawn for speed, and the manual now promises a sample. `a_sample_of_the_plans_that_are_saved_has_run_twice` replaces it, and is **weaker**. A leak that only a passing short run meets can go unseen. |
| SIM-8 | Its patch has not applied since before the last release. | The script is unfit. `a_history_too_hard_to_check_without_hints_is_neither_passed_nor_blamed` replaces it. |
| SIM-6 | A replay under the emulator timed out, as it did before the last release. | Undecided. `a_handler_near_the_limit_gets_its_verdict_by_work_on_any_machine` tests the rule. |
| SIM-12, tester-31 | A compilation took over 280 s. | The machine was too busy. SIM-12 was run once more, when it was quiet, and held. tester-31 was not run again. |
| tester-9 | A hunt that begins by compiling took over 240 s. | The machine was too busy. It was run once more, when the machine was quiet, and held in 92 s. |

The audits' own `check` programs, and the later scripts of `verdict`, `gate`, `linux` and `history`, were not part of this check.

## What went wrong in the checks themselves

- **The search for an order gave up once,** on one of 600 groups of keys. A write that its client had abandoned took effect five seconds later, as it may, and a later outage left dozens more unanswered. The search now also tries orders in which only the abandoned writes near such a place take effect, and it then found one. An order that any try finds is a valid order, and only the unrestricted try may report a break. It still catches all 19 planted lies.
- **The check called two exits a crash.** Both were a node that exits with 1 to set an older history's files aside, as the manual says. The earlier check never made a recovery, so it had never met that. It now accepts that one message.
- The first story for aa1cdfea sent `ID` inside `MULTI`, which that release lacks, and took a backup of a running node, which it refuses.

## Changed tests that had no second reader

| Test | Change | Reading |
|---|---|---|
| `chainkv/sim/tests/schedules/short_of_cpu.rs` | An expected failure became a test that passes, with 15 seeds in place of 5. A test of stuttering was added later. | Stricter. |
| `chainkv/sim/src/checks/durable_log.rs` | Three commands that no client can send are not matched with clients' commands. | As strict. The values that a gateway adds come last in a request, so no command's place moves, and the request's fingerprint still covers them. |
| `reprise/farm/tests/database/leases.rs` | The expected failure of a lone broken worker became two tests that pass. | **Not wholly as strict.** The new tests first let the canary run. The old case, a farm with no canary yet, still ends a good build's campaign with an error, and no test pinned it. It is now a known issue, with a test. |
| `chainkv/sim/known-bugs/merge-on-slow-disks-stops-service.json` | Syncs take 160 ms in place of 109. | No check or limit changed. The plan is the evidence for a declared bug, and was made harsher so that it still fails. The declaration still excuses that outage on disks of any slowness, so it may now be wider than the bug. The old plan was not run again. |

The store's later changes to tests were read too.

| Test | Change | Reading |
|---|---|---|
| `chainkv/sim/src/fault_budget.rs` | A disk that is being refilled no longer counts as emptied. | The budget is narrower in one state: the last copy of a write is no longer wiped beside rolled-back disks and refilling ones. No replica is intact there, and the damage is not only wipes, so the old check demanded more than any promise. A store that never counted a refilled disk would pass it, but would need an operator after a single wipe. |
| `chainkv/sim/tests/schedules/dead_ends.rs` | A node with no room to save its unsettled writes now keeps its data. | As strict. Nothing pins a disk that stays full, where the node exits again and again. |
| `reprise/driver/src/test/replies.rs` | A story ends only if a new run takes back bytes that it has read. | Sound. A story is no longer told if a reply only moves in time. |
