# The store's checks and fault budget, held against its promises

A million seeds had missed losses that real processes showed. The judgements here are model-labelled.

## The fault budget

| Before | Now |
|---|---|
| With any corruption, or a spare beside a rollback, only two nodes were ever damaged. | Any disk, in any way, while another replica is intact |
| A chain whose START never committed had to keep an intact member, which ruled out chain-2. | It need not, once its tail has ended. |

While an accepted loss is unsettled, the disks that the recovery left out count as old, so the narrow budget still holds then.
The wider one reached a documented wait that `liveness` did not know: a moved disk beside two blank ones.

## Checks that were restored

| ID | Now |
|---|---|
| KS-74 | Neither check pauses. `agreement` holds in each lineage, and the latest chain owes all that its lineage has committed or inherited. |
| KS-73, in part | Once a recovered chain has served, its members may not give their data up, unless it has a rival or another loss is accepted. |
| KS-64 | Differing lineages excuse an outage only in a split that the manual lists. |
| KS-68 | The stop is judged, and [the store was mended](bugs/KS-68-recovery-cuts-a-planned-stop-short.md). |

## Excuses that stay

| ID | Why the promises allow it |
|---|---|
| KS-73, a blank member leaves | It has synced no START that a write depends on, and it is never the last intact member. |
| KS-73, an interrupted `--keep` | The operator confirmed the choice, and the other side's files are kept. |
| KS-73, only a `recover` that showed the head | A head obeys no other. |
| KS-75 | `only_copies` and the waits that the operator ends are those of the manual. The first also needs all five disks to have lost data. |
| KS-65 | Service is promised once faults stop, with no deadline. No store can serve a write whose syncs outlast its timeout. |
| KS-66 | A pipeline may wait for disks and for a chain. A wait for a tick that is hidden among those can pass. |
| KS-67 | The answers to retries that arrive together are no flood that the store began. |
| KS-72 | A disk with 1.5 s of long syncs in a row is slow, and may be dropped. Later changes are still held to the limits for a fault. |
| KS-76 | The site makes a node ignore renewals, which is no fault of which anything is promised. It excuses writes too, which is wider than needed. |

**KS-63 is not justified.** A leak of space can still pass for a full disk. KS-69 to 71 and 77 to 80 concern declared bugs of availability, and were not looked at.

## Failures whose plans are lost

| ID | Judgement |
|---|---|
| KS-1 | The check's error, by argument. A member confirms only with exactly the recovered log, and cuts nothing that it has committed. So the status that showed more was read later, by another `recover`. |
| KS-2 | A rollback of all five disks is outside the model. The other stale read fits [a known error of the check](bugs/copier-follows-a-dead-end.md), which is a guess. |
| KS-81, 87 | Not reproduced. Their seeds now mean other plans. |
| KS-82 | Not reproduced in 13,788 short runs with its settings. In [one](bugs/cached-peers-make-a-disk-seem-slow.md), a node calls its disk slow and stays out, though every disk takes 100 ms for a read. That is open. |
| KS-83 | Its symptom is that of [a bug that is now fixed](bugs/damaged-node-is-awaited-for-ever.md), and of an earlier error of the check. Whether it was either is not known. |

Guided hunts with the restored checks and a wider budget made 167,000 short runs in 1.55 core-hours, 52,000 of them with operators' steps favoured. None broke a property of safety.

## The losses in the zoo

| Loss | Patch | One short default hunt |
|---|---|---|
| chain-1 | `restart-forgets-a-replacement` | Missed in 100 core-seconds |
| quorum-2, 3 | `replaced-machine-counts-after-a-reboot` | Missed in 100 core-seconds |
| chain-2, quorum-5 | `forgotten-start-outranks-a-chain` | Missed in 100 core-seconds |
| quorum-4 | `last-copy-is-cut-off` | Missed in 100 core-seconds |
| engine-12 | `merge-gives-up-a-members-data` | Found in 46 core-seconds |

quorum-1 needs a second disk, and quorum-6 a step that forgets a directory. No property sees rot that nothing reads, or tells which rot a boot could have done without (engine-9 and 1).
