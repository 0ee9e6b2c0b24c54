# Every open failure of the clean store

A hunt of the clean store must report nothing, or nobody believes the next finding. [An earlier pass](cleaning-the-store.md) left nine plans and one seed that failed.
Each was replayed with its trace. None lost data or gave a wrong answer. The plans of those that were mended are in `chainkv/sim/regressions`, and each was seen to fail before its fix.

## Bugs of the store

| Plan | Cause | What was done |
|---|---|---|
| `tail-reads-take-less-than-a-tick` | A tail timed its disk only once a lookup had lasted a tick, 250 ms, though a read counts as slow from 100 ms. | [One threshold serves for both](bugs/reads-within-a-tick.md). 12 of 12 lucks failed, and now none. |
| `proposer-keeps-its-lender` | A node that a chain change awaited left its lender at one missed heartbeat, and lost the table that it was copying. Any other node waits for its lender. | [All wait alike](bugs/awaited-copy-leaves-its-lender.md). Only the plan's own luck shows it, so it has no zoo patch. |
| `back-late-after-slow-reads` | A member's reads take 200 ms, so its merges hold writes up. Steps are judged one by one, and the first took 2.4 s of an allowed 4. | Declared. Adding steps up would drop a sound node that merely has many merges due. That is from reading, and was not tried. |
| `chain-changes-with-slow-reads` | The other side of that rule. All disks are alike, but one member meets a merge of 2.3 s before the others do. | Declared. |

## Errors of the checks

| Plan | Why no store could pass | The check now |
|---|---|---|
| `displaced-spare-is-no-fifth-node`, from seed 17994322741100 | A hung machine was replaced, woke, rejoined the chain and was cut off. Two other nodes restarted. Five processes ran, but the sixth could hold the only current disk, so the store waited and said `replaced_process`, as documented. `liveness` knew of that wait, and `availability` did not. | It leaves a node out if a quorum has named its replaced machine since its own process last served. Every other run with a spare is judged as before. |
| `dropped-node-keeps-a-slow-link` | One end of a slow link had had a harmless fault, so the check blamed that end alone. The store dropped the other, whose clients then counted. | Either end of a bad link may be dropped, as the manual said, if the limit on faulty nodes allows for both. |
| `pipeline-waits-for-merges` | Replies paused for 130 to 520 ms, while dozens of merges of 256-byte tables ran one after another. No timer was awaited. | It allows for the jobs that the busiest node began during the pause. `fast-reader-waits-for-ticks` still fails under 16 of 16 lucks. |
| `abandoned-pipelines-take-turns` | 22 clients hung up at the calm, but the end of a connection comes behind its commands. They went on taking turns, at one in 1.5 s, and nobody saw those successes. The checks' client had its turn after 48 s. | Their first four turns postpone the deadline, like any client's. |
| `logged-retries-are-answered-at-once` | The tail applied five logged tries of one request in one handler, and answered each. No link was narrow, but "all faults are throttles" also held when there were none. | It needs a throttle. |
| `lender-lacks-room-for-its-loan` | On disks of 235 KB, the tables that a loan pinned took half of the lender's room, so it ended the loan, and the copy lost them. The other choice is a full disk in the chain. | "Rebuilds resume" is not checked on disks of limited size, which no profile had when it was written. |
| `one-long-timeout-ends-the-calm` | After many absent keys the tail made its lookups longer, and one timed out. With a timeout of 20.4 s the deadline then came before any retry. | A third of a timeout is left for a retry. That was so already up to the reference profile's longest, 15 s. |
| `pipeline-waits-for-long-syncs` | Syncs took up to 800 ms, and each held a pipeline up. | It allows for the longest sync, as it did for the slowest message. |
| `data-outgrows-small-disks` | The data and a merge did not fit in 251 KB. Three nodes said `full_disk`, as documented, and nobody made room. | On disks of limited size, a node may wait if it says so, and holds no copy beside its data. `outdated-copy-fills-disk` still fails under 12 of 16 lucks. |
| `three-long-syncs-in-a-row` | By chance one disk took 800, 1,068 and 568 ms over three syncs in a row, where 50 is usual. Until that ends it looks like a fault, for which a node must be dropped. | It excuses a chain change for 12 s after long syncs in a row add up to 1.5 s. One quick sync between them leaves no excuse. With `few-long-syncs-drop-a-member`, one of 16 lucks changes the chain, and that run still fails. |

Two guesses of the earlier pass were wrong. The late turn had nothing to do with the head's lost slack, and the pauses were not the checkpoints' but the merges'.

## Neither

- "Load keeps a node out, with throttle everywhere" was met while hunting a patch that removes the slowing of writes. On the clean build its plan reaches `pace.slows_writes` 70 times, so it is the declared `node-catches-up-slowly`.
- [`recover` never finishes](operated-recover-never-finishes.plan.json), for the executable, was the script `operate`. With today's executable the plan fails with the old script, and passes with the new.
