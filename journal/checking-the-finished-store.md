# Checking the finished store from outside

The judgements here are model-labelled. [The last check](checking-the-store-again.md) came before four fixes, so this one began by reading them.

## Reading the fixes

| Fix | Verdict |
|---|---|
| 2ed1369c, a copier and a dead end | Sound, but what it left open as a wait **lost data**: [a backup could copy a dropped history](bugs/backup-copies-a-dropped-history.md). That was tried, seen and fixed. |
| f631d253, a blank disk's copy | It gives up less data than before. The route that it forgets decides only where requests go and whether a log fits. |
| 71e28446, slow reads | It changes only when a disk is timed. |
| 48fe6a55, an awaited copy's lender | A lender outside the quorum can only take a log past the awaited one, and that node then does not confirm. |

## Records of real processes

The program was the frozen a6fa9295 with that fix. Seeds were fresh, keys uneven, and the machine's load was 90 to 170 on 32 cores. The tests are those of `tests/acceptance`, under `store`.

| Promise | Faults and check | Result |
|---|---|---|
| Acknowledged writes survive, reads are linearizable, money is conserved, and a refused write has no effect. | `chainkv-audit --seconds 120`: kills, pauses, cuts, wipes, rollbacks, rot and a forced recovery | Held in 91,312 answered operations, beside 305,174 at a fixed rate. All 13 forgeries were caught. |
| The same, and each replica ends with every write. A running node answers in time. | `rack::storms`, seeds 16572656539293223722 and 5193251136478355212 | Held in 192,361 operations |
| Old or empty disks wait, and no power cut loses a write. | `rack::outages` | Held |
| No stale read from a frozen tail or a skewed clock | `rack::clocks` | Held |
| A backup holds every earlier write, and a restore brings it back. | `rack::backups`, `rack::restores` | Held, in 6 tests |
| A rebuild resumes. A planned stop fails no request. Each reply is as documented. | One of `rack::rebuilds`, `rack::stops`, `rack::model`, `clients`, `operator` | Held |
| An ID pays once under the default retries of redis-py 8.2.1 and ioredis. | `libraries`: kills, pauses and planned stops | 54,384 payments, and every balance exact. In the control, 27 increments without an ID counted twice. |
| Directories and backups of aa1cdfea and 3b9bb35 open whole. | `upgrades`, with and without TLS, and with fresh data in place of its fixed seed | Held, in 4 of 4. Each wrote 14,000 times with the old program. |

One test failed once because `chainkv-load` had not been built, and was run again with it. Not checked: 60,000 operations a second, and the rack's tests of single faults, slow nodes and thin links, which want idle cores.
After the last fix, [of a storm of heartbeats](bugs/blank-nodes-multiply-heartbeats.md), the audit, one storm, `outages`, `restores` and the libraries' test were run again with new seeds. All held.
No record showed the backup's bug. Real processes almost never leave a dead end.

## Are the changed checks as strict?

[Their author's account](explaining-the-clean-hunts.md) has each plan. They were read up to 37b5c113, and two plans were traced.

| Change | Was the old check wrong? | The new one |
|---|---|---|
| A displaced spare; either end of a bad link; a partition that names its own target, or cuts clients off | Yes. The manual exempts the first two. | As strict otherwise |
| `LineageBegun` comes first; only a `recover` that showed the head counts; executions in old lineages are recorded | Yes. The traces of the first two show no loss and no wrong answer. | As strict |
| Turns of clients that hung up; a retry after a long timeout; a pipeline that waits for merges or for a chain; a boot that ends an install | Yes | Looser, and bounded |
| Repeats need a throttle | Yes. It names a narrow link. | Repeats with no fault now pass. |
| A pipeline may wait for the longest sync | Yes | **Too wide at first:** reads were excused too. Narrowed. A logged command that waits for a tick still passes if syncs may take that long. |
| Full small disks | Yes | **Too wide at first:** one node excused all five. Narrowed. It still takes the store's word, so a leak of space passes there, and rebuilds and checkpoints are not judged. No older profile has such disks. |
| Long syncs in a row | Yes | **Too wide at first:** it excused changes under a shortage. Narrowed. |
| A rollback past a recovery | Yes | **Too wide at first:** any rollback was excused. Narrowed. |
| A checkpoint is progress while no write is applied; `member.ignore_probe` is an excuse; a superseded node ends its planned stop | Probably | Looser. A slow recovery may pass. The manual does not mention the last. |
| A disk that has missed ten recoveries | **No.** The manual promised no wait. | Withdrawn, and listed as a known issue |
| `guided.rs` excuses any declared bug that reaches its probes | No, but it failed at each new probe. | Weaker in which bugs, and stricter in probes |
| More symptoms for declared bugs | | Looser. Each needs its probe. |

`tests/checks/limits.rs` fails without the change that it tests, but only in its first assertion. The search went beyond the other two limits before.

## The executable of 3b9bb35

`operate` now leaves its own note of a restore. The step `restore_early` then ends with either version. The plan of `moved-directory-is-written-by-path` still fails with its patch, and passes without.

A default hunt of 1,656 core-seconds, from an empty corpus, had 41 failures in 61 seeds and 2,746 short runs. Thirteen were cut down by leaving faults out, and named by what was left. **The hunt lists five findings, but most of these bugs share one,** since it did not shrink.

| Bug | What is left | Seen in an earlier hunt |
|---|---|---|
| STORE-1 | Eight need their freezes. | Yes |
| operator-3 | A spare, and a partition between its two machines | Yes |
| operator-7 | A node is rolled back as it is backed up. | Yes |
| **operator-23** | [A spare replaces the tail](real-bugs/old-executable-operator-23.plan.json). The trace has "the lease wait is 0s", and the old tail's stale answer 75 ms later. | No |
| **review-200,** from a review after the audit | [A restore beside a live process](real-bugs/old-executable-review-200.plan.json), which removes the restored log. The cluster then starts with no data. | No |

With operator-2, which only [the first hunt](real-bugs-of-operators.md) showed, that makes five bugs of the audit in two hunts, and one more. One lost write after a restore and a rollback was not named.
Eight runs had a `restore_early` that never finished. Six were read, and in each `recover` said that the restored data was damaged, as review-200 leaves it.

Today's executable passes the five plans that were cut down. Its own hunt had no failure in 41 seeds and 1,495 short runs, but only 703 core-seconds, since the machine was busy.
