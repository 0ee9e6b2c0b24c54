# Bugs planted in merging, the manifest and the copy

**The question.** The engine's trust rests on hunts, so would they find its mistakes? Eleven were planted without reading the fault generator, and four older ones were hunted again. Nothing was tuned for them.

Each got `reprise zoo --only NAME --budget 300` once, at dfe2775c. That stops at its first finding, and three times the unpatched store had that finding too. Those three, marked †, then got `reprise hunt --patch` with an empty corpus
and 400 core-seconds, and their costs are bounds from its lines of progress. `rebuild-starts-again` got only such a hunt, of 300.

| Part | Bug | Core-seconds to find it | By |
|---|---|--:|---|
| Merging | `merge-replaces-newest-checkpoints` | 0.6 | `agreement` |
| | `merge-prefers-older-checkpoint` | 0.7 | `agreement` |
| | `merge-drops-deletions-early` | 1.5 | `agreement` |
| | `merge-loses-rest-of-sparse-table` | 16.1 | `agreement` |
| Manifest | `manifest-renamed-before-sync` | 0.9 | `membership` |
| | `boot-removes-lists-of-tables` | 2.8 | `membership` |
| | `manifest-rename-unsynced` | 8.6 | `membership` |
| Copy | `lent-manifest-names-lists` | 1.4 | `membership` |
| | `copied-table-named-before-sync` | 2.0 | `agreement` |
| | `boot-takes-installed-copy-for-partial` † | 240 to 408 | `membership` |
| | A lender never checkpoints for its borrower † | **Missed** | |
| Copy, older | `snapshot-keeps-recent-changes` | 2.5 | `agreement` |
| | `backup-trusts-its-lender` | 2.9 | `runbook` |
| | `snapshot-rename-unsynced` † | 48 to 112 | `membership` |
| | `rebuild-starts-again` | **Missed** | |

The first miss tests `self.checkpoint.index == 0` in `begin_loan`, in place of `< reach`. By reading, it loses nothing, since the next request ends the loan: a backup only stalls until a checkpoint is due anyway.
The simulation checks that a backup is answered and is right, but not that it ends. With no plan to prove it, the bug is not in the zoo. We did not find the cause of the second miss.

Four shrunk plans showed their bugs under only 1 to 3 of 16 lucks. Longer plans with tiny tables, written or stretched by hand, show them under 7 to 16.
Two remain weak, and our plans aimed by probes missed them: `boot-takes-installed-copy-for-partial` (1 of 16) and `snapshot-rename-unsynced` (3). The latter loses the rename of a first boot, which is the same call.

## The real bugs

[The engine's entry](lsm-engine.md) and [the check of copies](checking-copies.md) have the details.

| Bug | Found by | A hunt |
|---|---|---|
| A merge of a small store needed room for a second copy. | Hand-written schedules | Missed it |
| Committing a merge held checkpoints up. | The same | Missed it |
| A node fetched a chunk that it had no room for. | The same | Was not run |
| Merges held a rebuild up. | A hunt of `long-rebuilds.toml` | Found it |
| A rebuild went back for ever to a lender that had failed. | Real processes | Finds it with a damaged lender, and not with a dead one |
| A backup failed if its node was the tail. | The check from outside | Missed it in 400 core-seconds, even with a new check |
| A loan outlasted its rebuild; the lender's log was trimmed; a damaged lender gave its data up. | [Not recorded](rebuild-by-copying-tables.md#what-went-wrong) | The first two have regression plans |
| Two backups for one node cut each other off. | Real processes | Did not report it |
| [A copy starves clients of a shared disk.](twenty-times-memory.md) | Real processes | Did not report it; simulated nodes share no disk |
