# Checking the store, and its changed checks, from outside

The judgements here are model-labelled. They cover 0192c7f5 to 3554edab.

## Records of real processes

| Program | Check | Result |
|---|---|---|
| 3faa20c9 | `chainkv-audit --seconds 120` | Passed, and caught all 13 forgeries |
| 3faa20c9 | 19 parts of `tests/audit/store/check`, seed 2842093254 | 1,619,066 operations; 54 promises held, none broke |
| That, with [copies that give way](a-copy-gives-way.md) | 16 parts, mostly of slow nodes and links, seed 2353804047 | 260,230 operations; 31 held, none broke |
| The same | Five to eight backups of one node at once, under writes, with kills and wipes | All 27 that were not killed restored whole |
| 3554edab | `chainkv-audit --seconds 120`, the upgrade from aa1cdfea, and 5 parts, seed 1018567239 | Passed. The parts had 1,713,318 operations; 28 held, none broke. They reached 54,490 a second on a busy machine, so 60,000 is unchecked. |

**A miss.** Neither these records nor a reading of the change that caused it found that [an old answer ended a hold](bugs/old-answer-ends-a-hold.md). The reading considered only the gateway's own sessions. Simulation found it.

## Are the checks as strict?

| Change | Verdict |
|---|---|
| The profiles `overloaded-*` and `routine`, new shapes of client, a restore's recovery, a whole chain that must have started, and the cause in `churn.rs` | Stricter |
| `liveness`: four turns of each client, logged entries, a target that moves with the load, and one new start of a copy count as progress. A write must have time for two syncs. | **Looser.** Each is bounded, so a lasting outage still fails. A slower recovery may pass. |
| `liveness` believes the wait `only_copies` before any client has begun | Looser, and it takes the store's word, but only when every disk may be blank. |
| Two more declared bugs, and three more symptoms for old ones | **Looser.** The three have no probes, so any such outage with that cause is listed apart. |
| `guided::probes_and_sequences_...` excuses declared symptoms | Looser. It ignores their probes too. Its subject is the search's signals. |
| A blank node that no running member stands for may leave a recovery's chain | Narrow: never the last copy. |
| Repeats as a throttle ends, a rebuild from a damaged lender, the time of a boot, and the log of a node that deleted its data | Narrow |
| The plan of the known bug `overload-outlasts-the-calm` was replaced by another | Restored, as `regressions/overload-on-slow-links-and-disks.json`. |

Did that bug go only because `liveness` got looser? No: with the second row's five excuses undone, both plans passed under nine lucks each.
No check of replies' values, linearizability, leases or agreement changed.
