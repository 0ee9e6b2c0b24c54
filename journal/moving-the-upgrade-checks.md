# Moving the checks of upgrades into the Rust tests

**The problem.** `tests/audit/upgrade` was 803 lines of Python, with two copies of a cluster harness, and no tier of tests ran it. It is now `tests/acceptance/tests/suite/store/slow`, which `scripts/test --all` runs.

| Case | Test |
|---|---|
| `salvaged` | `power_cuts::a_salvaged_backup_and_its_restore_are_all_or_nothing` |
| `completed-from-a-log` | `power_cuts::so_are_those_of_a_node_that_has_missed_writes` |
| `completed-from-a-snapshot` | `power_cuts::so_they_are_if_no_log_has_those_writes_any_more` |
| `from-355af21`, and with TLS | `upgrades::from_the_oldest_program`, and `_with_tls` |
| `from-7087121`, and with TLS | `upgrades::from_the_first_with_ids`, and `_with_tls` |
| `from-3b9bb35`, and with TLS | `upgrades::from_the_last_of_format_1`, and `_with_tls` |
| `rolling` | `upgrades::a_rolling_upgrade_from_the_first_program_of_this_protocol_fails_no_request` |
| `7087121-on-one-node`, `7087121-on-all-five` | `upgrades::an_earlier_program_does_no_harm_to_one_directory`, `nor_does_it_to_all_five` |
| `355af21-on-one-node` | `upgrades::nor_does_the_oldest_program` |
| New: the directories and backups of aa1cdfea | `upgrades::from_format_2`, and `_with_tls` |

Sizes and counts are as they were. The cases with TLS now restore the old backup too, and some cut must leave each command unfinished. In the first run, 30 to 39 of each 40 did.

**`tests/audit/store` stays.** Its 35 parts rest on things that the Rust harness lacks: rules for single packets, false monotonic clocks, faults that a line of a log sets off,
and time limits that give no verdict when the machine itself stalled. Moving only the easy parts would have kept both harnesses.
