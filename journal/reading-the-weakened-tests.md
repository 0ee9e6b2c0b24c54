# Reading the weakened tests

Some tests were changed after they failed, and some fixes had none. A second reader, who wrote none of them, compared each change with the test of today.

**These judgements are model-labelled.** No person has checked them. They are by reading, unless a row says that something ran.
"From the record" marks a row that rests on commit messages and the journal, and not on the diff.

| ID | Judgement | Why, and what was done |
|---|---|---|
| KC-1 | No test changed | We found no record of a whole run of `scripts/test --all`. |
| KC-2 | Weaker in CI | The three pass, in 194 to 330 s of CPU each, by another developer's runs. They still run only with `--all`. |
| KC-3 | As strict | d10373a5 restored the one user and the 90 s. Those begin only once the local hunt has ended, so a farm that took 146 s has passed. |
| KC-4 | No test changed | The three plans are as they were, and still depend on luck. |
| KC-5 | Weaker in CI | `--round 0` ends the dependence on the date. CI proves the same six bugs, and only `--all` proves the rest. |
| KC-6 | No test changed | The product was. From the record. |
| KC-7 | No test changed | From the record. |
| KC-8 | No test changed | No tier runs `xtask gate` or `many-machines`. |
| KC-9 | No test changed | It lists runs that were not made. |
| KC-10 | Same limit, easier conditions | It keeps its priority and late start. `replay` has since been made quicker. |
| KC-11 | Same limits, easier conditions | Only niceness and threads changed. Those time-outs guard against hangs. |
| KC-12 | Wrong before | No promise bounds a compiler's time. The runner now ends any test after an hour. |
| KC-13 | Same limits, easier conditions | It measures the cost of history, and not of neighbours. From the record. |
| KC-14 | As strict | Only its place in the order was set. |
| KC-15 | Wrong before | A farm that has freed room is rightly ready. It must still answer 503 within 60 s. |
| KC-16 | As strict | The kill still needs a failure that is spooled and unsent. |
| KC-17 | Wrong before | A canary could cut off the set-up's only worker. The assertions are the same. |
| KC-18 | Wrong before, then weaker; tightened | A worker between leases has none to lose. It now gets at most 20 freezes. No version has asserted that a failure came late. |
| KC-19 | As strict | Only the order changed. The database's priority offsets the compilers beside it. |
| KC-20 | As strict | Each new plan must pass the same `zoo --check`. From the record. |
| KC-21 | Weaker; tightened | A hunt's own findings must now equal an undisturbed one's, and the guided hunt must have checked all its campaign's seeds. Both held by hand on a farm with no faults. The five tests were not run. |
| KC-22 | Weaker; restored in part | See KS-63 and KS-76. Repeats with no fault, and slow recoveries, still pass. Those are from the record. |
| KC-23 | Weaker | `only_copies` counts only where the checker's own record says that all disks may be lost. The other excuses and symptoms remain, and are from the record. |
| KC-24 | Weaker; restored | Any violation fails it again. It ran, and its plans meet none. A shift of luck may bring it to a declared bug. |
| KC-25 | Weaker | The old plan is still an expected failure, with `--all`. Only a fix of `erratic-link-stays` restores it. |
| KC-26 | Weaker | No hunt is shown to find those two. A patch that no plan fails cannot be a proof. From the record. |
| KC-27 | Wrong before | Only a spool may repeat a result, and only its own lease's. A unit test has all four cases. |
| KC-28 | Weaker; not restored | The stories' syncs and the random delays of jobs need more than a small edit. The expected failure hides four seeds only until the first passes. |
| KC-29 | Wrong before | Both steps run the flawed tool, and the hunt must still pass with no operator. An unsynced write does break the two new properties. The README's hunt is narrower than it was. |
| KC-30 | As strict for the ID; weaker for the timing | CI runs `a_copy_of_the_checkout_gives_the_same_build_id`. The slow seed still has no test. The test of restoring was never in CI, and the manual now says so. |
| KC-31 | Slightly weaker | Another namespace is no longer tried. The processes still stop at once in a power cut. From the record. |
| KC-32 | No test changed | The rare outages are a known issue. |
| KC-33 | No test changed | It is a random search. From the record. |
| KC-34 | No test changed | Their plans still take every kind of operation, so a new kind shifts their luck. Both ran. |
| KC-35 | As strict | e02c6b38 changed only the product. A rare failure remains possible. |
| KC-36 | No test changed | It is still untraced. From the record. |
| KC-37 | Stricter | `terminate-after` now ends a test after an hour. |
| KC-38 | A gap, closed in part | See KT-86. Some known issues still have no test. |
| KC-39 | A gap | `--all` still runs only the scenarios of a fast clock and of strangers. |
| KS-63 | Weaker; restored in part | `room.rs` holds a node's claim against its files. Files at rest, rebuilds, a node's own exit and dead values in tables are still excused. See [the bug](bugs/KS-63-leak-passes-for-a-full-disk.md). |
| KS-69 | Weaker | Three of the 17 declarations have gone, and none has grown. The rest can still hide a twin. |
| KS-70 | Weaker; restored | The same as KC-24. |
| KS-71 | As strict | The seed and assertion are the same, and must now hold. `known_bugs.rs` requires the declared plan to fail. |
| KS-76 | Wrong before for reads, and now weaker for writes | `ignored_renewals.rs` judges writes with no excuse: the store passes, and a late failover fails. Hunts keep the excuse, since a `Tolerance` cannot name one kind of operation. |
| KS-77 | Weaker; not restored | The same as KC-28. |
| KS-78 | Weaker | Both variants draw fewer kinds of run. `long-timeouts` avoids a bug that is declared and open. |
| KS-79 | Weaker | See KC-4 and KC-26. The new plan of `count-has-no-time-limit` is better: 16 of 16 lucks fail, by its commit. |
| KS-80 | As strict | A miss is excused only by as much as the machine stalled, and a margin for measuring. It still runs only with `--all`. |
| KT-86 | Had no test; added | `a_held_job_sets_its_fault_off_at_once_if_holding_another_has_made_it_late` gives the same panic without the fix. |
| KT-88 | No test can cover it | The tests are not named. Each test added for a KT row here was seen to fail without its fix. |
| KT-89 | Covered with `--all` | `a_loop_of_tail_calls_or_of_long_jumps_...`, `a_ring_of_tail_calls_...` and `with_no_client_a_thread_that_spins_for_ever_...`. See KC-1 and KC-2. |
| KT-91 | Covered only by small cases | By their names, `moving_an_old_bug_to_another_node_does_not_clear_a_new_one_on_a_third` and `a_slow_recovery_passes_and_only_such_a_run_is_longer`. A whole gate or MinIO makes no quick test. |
| KT-95 | Had no test; added | `an_operation_precedes_others_only_in_a_branch_that_has_its_reply` |
| KT-98 | Had no test of the pair; added | `a_non_repeatable_read_hides_no_lost_update` |
| KT-99 | Had no test; added | `a_symptom_names_its_cause_though_all_disks_are_slow` and `a_quiet_period_waits_for_a_reorders_longest_hold_and_no_longer` |
