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
| `pipeline-waits-for-long-syncs` | Syncs took up to 800 ms, and each held a pipeline up. | It allows a logged command the longest sync, as it did the slowest message. |
| `data-outgrows-small-disks` | The data and a merge did not fit in 251 KB. Three nodes said `full_disk`, as documented, and nobody made room. | On disks of limited size, a node may stay out if it says so, and holds no copy beside its data. Service may stop only if three do. `outdated-copy-fills-disk` still fails under 12 of 16 lucks. |
| `three-long-syncs-in-a-row` | By chance one disk took 800, 1,068 and 568 ms over three syncs in a row, where 50 is usual. Until that ends it looks like a fault, for which a node must be dropped. | Long syncs in a row that add up to 1.5 s count as a fault, if the chain then changes. Excusing only the next 12 s was too little: in `unlucky-disk-rejoins-slowly`, rejoining took five more changes. One quick sync between them leaves no excuse. With `few-long-syncs-drop-a-member`, one of 16 lucks changes the chain, and that run still fails. |
| `merge-outlasts-the-deadline` | After an overload, a merge on disks with reads of 120 ms held writes up for 20 s. Checkpoints were progress only if the last write had been late. | They are also progress if it was in time, and no other has been applied for a whole timeout. |

A review (model-labelled) found three of these too wide as first written: any pipeline was allowed the longest sync, one full disk excused all five nodes, and an unlucky disk excused changes under a shortage too. The table has the narrower forms.

Two guesses of the earlier pass were wrong. The late turn had nothing to do with the head's lost slack, and the pauses were not the checkpoints' but the merges'.

## Neither

- "Load keeps a node out, with throttle everywhere" was met while hunting a patch that removes the slowing of writes. On the clean build its plan reaches `pace.slows_writes` 70 times, so it is the declared `node-catches-up-slowly`.
- [`recover` never finishes](operated-recover-never-finishes.plan.json), for the executable, was the script `operate`. With today's executable the plan fails with the old script, and passes with the new.

## The large run

A cluster ran the frozen build `a6fa9295`. Each symptom that no declaration covered had one failure shrunk and traced. **None lost data or gave a wrong answer,** though three seemed to.

| Search | Failed | Not declared | Those, replayed after the fixes below |
|---|--:|--:|---|
| 1,000,000 seeds | 145 | 80 | 71 pass, one's symptom is declared, and eight still fail. |
| 53.9 guided core-hours | 1,503 | 43 | Nine pass, and 34 are bugs of the store. |

### Those that looked like wrong answers

| Symptom, and plan | What happened | Fix |
|---|---|---|
| `impossible reply`: `crash-as-a-lineage-begins` | The values had been acknowledged, and the recovery had kept them. A head crashed after it had announced its new lineage, and before the event that tells the checks. They then took the lineage to have no ancestors, and so no data. | The event comes first. |
| `history too hard`: `old-tail-applies-before-a-loss-is-accepted` | A paused tail woke after a recovery. It applied a write that both lineages have, and answered a read from before its pause. Executions in each lineage were recorded only once a loss was accepted, which came 0.1 s later. | Those outside the latest lineage are always recorded. |
| `recovery drops what its disks held`: `paused-head-starts-an-old-recovery` | A head woke and logged the START of a recovery that a second had overtaken. Nobody took it. The check held it to what the second `recover` had shown. | Only a `recover` that showed the head counts. |

### Other errors of the checks

| Plan | What the check had not allowed for |
|---|---|
| `rollback-past-a-restore-stops-writes` | All five are no quorum if one disk has gone back past a recovery. That is the documented `split`. |
| `partition-names-its-own-target` | A far side that included the target hid that only one link was cut. |
| `chain-keeps-nodes-without-clients` | Two nodes lost their clients and two peers. No store can know which pair to do without. |
| `ignored-renewals-slow-reads` | A buggify site that was listed as harmless delays reads by a tick. |
| `full-disk-is-a-third-failure`, `full-disk-has-no-checkpoint` | A small disk fills up with no fault. Its node may exit, or fail to checkpoint. |
| `pipeline-waits-for-a-chain` | Two of a pipeline's five idle seconds were an outage. |
| `superseded-during-a-planned-stop` | A node that learns of a recovery without it exits at once, even while it is stopping. |
| `boot-finishes-an-install` | A crash swallowed the event that ends a rebuild, so the next one seemed to be that one again. |

### Bugs of the store

All only wait or slow down, and none was fixed, since each needs another health rule or shifts every chain change.

| Plan | Cause | Declared |
|---|---|---|
| `sealed-nodes-go-on-copying` | Nodes that have reported go on copying from the node that is being dropped, so the proposer starts again, up to three times. They should stop until the CONFIRM. | No: only its plan's own luck shows it. |
| `chain-awaits-a-long-copy` | `join_lag_entries` counts entries and not bytes, so a blank node with 58 to copy was awaited for 4 s. | Yes |
| Four more symptoms | Of `busy-tail-excuses-its-slow-reads`, `node-catches-up-slowly`, `slow-link-is-dropped-late` and `slow-processor-sets-the-pace`. Each plan reaches that bug's probe. | Yes |
| `three-nodes-each-step-aside` | **The worst.** Three nodes cannot reach each other, but each reaches the other two. All three call their links slow, the other two find the chain healthy, and nobody proposes until the partition ends. By reading, each of the three counts on the others by their last heartbeats. Five seeds. | No: it is a plain outage. |
| `disk-misses-ten-recoveries` | A lineage remembers eight ancestors, so an older disk is taken for a split, which the manual does not allow. All nine such failures passed once the simulated operator came. That change of the check was taken back, since the check was right. | No: it breaks `liveness`. |
| `lender-is-itself-rebuilt` | An awaited node copies 256 bytes at a time from a lender whose own data is replaced twice meanwhile. The proposer does not see that copy, and gives up again and again. From the two core-hours below. | No: it breaks `liveness`. |
| `crashing-tail-is-taken-back` | Probation is for one process. A tail that lacks descriptors exited four times in 6 s, and was taken back three times. | No: its symptom is that of any plain failure. |
| `members-of-a-chain-that-never-starts` | An operator wrongly vouched that the absent nodes were stopped, and forced a replaced machine's chain. Its two other members see no quorum, so never leave it. The other three serve. | No: it breaks `liveness`. |
| `emptied-node-displaces-a-member` | A node that has just emptied its disk has yet to hear one member, and the tie between them goes to it. | No: one seed. |
| `busy-link-excuses-lost-entries` | On links of 2 MB/s, every entry to the tail was lost, and all stayed `healthy`. By reading, resends keep the link busy, which excuses the stall. | No probe marks it. |
| `thin-network-seems-stalled` | Entries of 64 KB on links of 175 KB/s, with `stall_ms` at 812. | No: it could hide `full-links-change-the-chain`. |
| `erratic-link-under-light-load`, `lossy-tail-with-a-slow-processor` | Declared bugs, in runs that miss the probe or name another fault. Two more failures shrank to plans that the declarations do cover. | No |

The plans of those that are not declared are in `chainkv/sim/known-bugs/undeclared`, and a test demands that each still fails.

Two seeds have no plan there. In 12000675787, a head on a link of 16 KB/s repeats an append at every tick; by reading, its entries weigh just under the 8 KB from which it would wait.
In 12000536270, writes keep timing out for 4.5 s after a partition of 1.2 s, with a window of one entry and a timeout of 506 ms. Why was not traced.
Guided failures that share a symptom were replayed, but not all were traced. Their probes show that those on thin networks and slow disks have several causes.

### A bug of the simulator

Seed 12000973053 panicked with "nothing can be scheduled in the past". A job was held back for a foreseen kill, and was due later than a fault that it had set off in the attempt before. That fault now fires at once.
[Its plan](held-job-is-too-late-for-its-fault.plan.json) passes, but takes tens of seconds on a busy machine, so no test runs it. Giving the kill up as mistaken was tried too, and had not ended after 25 s.

## Hunts on one machine

| System | Budget | Runs | Findings that no declaration covers |
|---|--:|---|---|
| chainkv at `a6fa9295`, guided | 7,220 core-s | 259,614 short runs | Two: writes stop for 11.5 s after losses on a thin network, and `lender-is-itself-rebuilt`. The goal is none. |
| Raft | 400 | 1,043 seeds, 93,116 short runs | None |
| omnipaxos | 400 | 709 seeds, 95,765 short runs | None |

The zoo's plans nearest to the changed checks still prove their bugs. Three fail under only one of 16 lucks, and were not measured before: `many-lanes-outlast-the-load`, `unknown-keeps-a-slow-chain-failing` and `returning-node-stays-out`.
`node-that-sends-no-entries-is-kept` fell from 16 lucks to 13 meanwhile. Taking back the symptom that was added for blocked messages did not restore them, and the cause was not found.
