# All 92 real bugs of the store, and what it took to bring more back

37 had a patch, by the work on [operators](real-bugs-of-operators.md) and on [service](real-bugs-of-service.md). The rest needed a client or an operator that the simulator lacked, or were in the third that was set aside.
Capabilities were built for the first group, and frozen. Only then were the others' notes read, and their patches and plans written by hand. `reprise zoo --set-aside` hunts those, and no other hunt of the zoo does.

## What was added

| Capability | Bug that it shows |
|---|---|
| The stage `alongside`, which runs a command beside a live process, and a step that restores in that way | review-200 |
| Clients that send slowly | review-361, review-442 |
| Clients that half-close | review-313 |
| Crowds that never log in, and send noise | operator-18 |
| A step that leaves files in a node's directory | review-404 |
| The variant `routine`: steps, with no fault to excuse them | `backup-passes-over-its-own-node`, in 86 of its 286 seeds. The clean store passed 330. |

The first draws of crowds and slow senders found nothing in 50 core-seconds of `client_shapes` each, since five or six independent draws had to agree.
A crowd is now as large as may be in number and in bytes together, and a slow sender that reads late waits long. That gave 1, 2 and 0 hits in 60 core-seconds for operator-18, review-442 and review-361, so a default hunt will often miss them.

One hunt ended in a panic of the simulator: a backup had hit a probe, and a fault on the `prober` struck the operator's machine. That is fixed. And `reprise zoo` now begins afresh, with what is left of its budget, after a failure that the clean build has too.

## The default hunt

One hunt each, of 600 core-seconds, from an empty corpus. Each find passes on the clean store under 16 lucks. The tester was tuned on these bugs, and the search has changed since.

| Bug | Core-seconds | Build |
|---|---|---|
| review-200 | 342, with shrinking | The executable, with `operated.toml` |
| review-313 | 9 | Its patch |
| `backup-passes-over-its-own-node` | 25 | Its patch |
| STORE-10, review-370 | 27, 37 | Behind a switch. Nothing was changed for them. |
| review-31, review-442 | Missed | Their patches |
| review-361 | Ended at 198 by a failure of the clean store | Its patch |
| audit-1 | Ended at 326 by [a wrong answer of the clean store](bugs/old-answer-ends-a-hold.md) | Behind a switch |
| operator-18 | Missed, before crowds were drawn as they now are | Behind a switch |
| review-404 | 23. An earlier hunt ended at a false alarm of the small disks below. | Behind a switch |

## What failed

- **STORE-6** was found in 21 core-seconds with [a variant of small disks](../chainkv/sim/profiles/small-disks.toml). But the clean store failed 4 of its 214 seeds, so it was not shipped [until it lost its wipes and bit rot](reaching-limits.md). Two were read, and both are documented waits for room:
  [for a checkpoint](real-bugs/checkpoint-waits-for-room.plan.json), and [beside damaged files](real-bugs/damaged-files-take-the-room.plan.json) while no chain serves. The simulated operator cannot make room, and one who could would hide the bug too.
  The check of rebuilds also blamed a lender that was short of room. Two earlier sizings failed half of all seeds, since a backlog of requests was as large as the scaled-down data.
- **rare-drop:** [a variant of long, quiet runs](real-bugs/jitter.toml) found nothing in 107 seeds. The best fixed settings gave 3 failures in 12 runs of 2,400 s.
- **review-74** was not worked on. It has a declared bug's symptom.
- **A step that must finish is begun again once it is interrupted,** and the calm interrupts it. So a restore that review-200 had spoiled was mended by its repetition, and the first plans passed. The bug shows only if the step was interrupted earlier.

## The third that was set aside

16 of the 30 have a patch. The frozen tester could not show two of them, so **both count as misses of the untuned tester**, whatever a later hunt finds:

| Bug | Why the frozen tester passed | What was then added |
|---|---|---|
| operator-9 (lost) | The simulated person declined to recover from blank disks, so the command's own refusal was never needed. | That is left to the command, and a restore's recovery must keep the backup's log. |
| review-371 (wrong) | `upgrade.toml` had production's sizes, so no node ever took a snapshot. This was read, and not run. | It draws small sizes, as the other descriptions do. |

They are not wholly unseen. Four had patches before the list was made, and earlier searches were measured on those. review-260's patch includes review-261's, and STORE-5's note was read when throttles were built.
A few lines of the notes that review-360 and review-441 share with other bugs were seen before the freeze.

## The table

Harms are model-labelled. Patches under `versions/` are in `examples/chainkv`, and need the executable.

| Bug | Harm | Set aside | Its patch, or why it has none |
|---|---|---|---|
| STORE-1, protocol-2 | wrong |  | `frozen-tail-trusts-its-lease` |
| STORE-2, operator-22 | hang |  | `handler-reads-what-lookups-left` |
| operator-13 | wrong | yes | `abandoned-write-lands-late` |
| review-250 | hang |  | `recovered-chain-loses-a-disk` |
| lost-start | hang |  | `lost-start-splits-nodes` |
| review-493 | hang | yes | The mistake was the simulated operator's. The store's wait is documented. |
| rare-drop | slow |  | `few-long-syncs-drop-a-member` |
| review-100 | hang |  | `recovery-must-show-that-it-served` |
| blank-member | lost | yes | `blank-member-returns-to-old-lineage` |
| STORE-4, protocol-8, audit-2 | slow |  | `lossy-node-pays-nothing` |
| STORE-11, protocol-11 | hang |  | `saturated-window-leaves-a-client-out` |
| protocol-12 | hang | yes | `lookup-has-no-time-limit` |
| review-31 | hang |  | `many-lanes-outlast-the-load` |
| unknown-keeps | hang |  | `unknown-keeps-a-slow-chain-failing` |
| STORE-3 | hang | yes | `all-wait-for-a-node-that-cannot-copy` |
| review-30 | hang |  | `node-that-sends-no-entries-is-kept` |
| STORE-8 | slow |  | `one-slow-link-sets-the-pace` |
| STORE-16 | slow | yes | Writes stop for 3 s, and the check allows the stated 4. |
| STORE-13, operator-19 | slow |  | `stop-without-a-chain-takes-ten-seconds` |
| short-step | slow |  | Likewise 2.9 s. |
| review-341 | hang | yes | It is still there, as a documented wait. |
| operator-1, -2, protocol-1 | lost |  | `old-disk-erases-a-recovery` |
| operator-6, -7, -8 | lost |  | `backup-trusts-its-lender` |
| operator-9 | lost | yes | `recovery-from-part-of-a-backup` |
| operator-10 | other |  | `late-order-is-called-refused` |
| operator-12 | wrong |  | `recovery-skips-the-lease-wait` |
| operator-14 | hang | yes | No check holds `status` to what it says during a stop. |
| operator-21 | other |  | `killed-restore-cannot-be-repeated` |
| review-70 | hang |  | `rollback-past-a-recovery` |
| review-80 | other | yes | No check minds that a node gives up data which others hold. A patch passed the one plan that was tried. |
| review-81 | hang |  | `recovery-must-show-that-it-served` |
| review-260 | wrong |  | `emptied-disks-serve-nothing` |
| review-261, -302 | wrong | yes | `emptied-disks-serve-an-earlier-state` |
| audit-5 | hang |  | It is still there, as a documented wait. |
| operator-3 | wrong |  | `replaced-process-still-votes` |
| operator-23 | wrong | yes | `spare-ends-the-lease-wait` |
| review-130 | hang |  | It needs a peer's address to change, and a spare takes over the old one. |
| review-200 | lost |  | `versions/moved-directory-is-written-by-path` |
| review-protocol-2 | lost | yes | `uncommitted-start-supersedes-a-lineage` |
| upgrade-3 | lost |  | `versions/unknown-commands-are-skipped` |
| upgrade-6, review-22 | lost |  | `versions/unknown-batches-are-cut` |
| review-371 | wrong | yes | `versions/new-records-keep-the-protocol` |
| review-protocol-1 | lost |  | Its code is gone: `serve` refuses format 1. |
| review-23 | lost |  | Its code is gone: `serve` refuses format 1. |
| STORE-5, protocol-9 | hang | yes | `full-links-change-the-chain` |
| STORE-9, protocol-7 | slow |  | `rebuild-floods-its-link` |
| STORE-10, review-73 | slow |  | `returning-node-stays-out` |
| review-71 | slow | yes | It is still there, declared as `narrow-node-stays`. |
| review-74 | slow |  | `load-hides-a-slow-link` |
| review-190 | slow |  | Simulated clients do not share their node's bandwidth. |
| review-191 | slow | yes | It is still there, declared as `failure-on-a-thin-network`. |
| STORE-12, operator-20 | other |  | `stop-drops-replies` |
| review-312 | hang |  | `long-pipeline-deadlocks` |
| review-360, -372 | other | yes | `unread-replies-cut-clients-off` |
| review-361, -373 | other |  | `refused-pipeline-closes-early` |
| review-370 | other |  | `slow-reader-is-refused` |
| review-441 | other | yes | `rest-of-a-batch-does-not-wait` |
| review-442 | other |  | `pipeline-is-closed-while-it-is-sent` |
| review-471 | slow |  | `fast-reader-waits-for-ticks` |
| review-490 | other | yes | `stop-closes-a-long-pipeline` |
| STORE-14 | slow |  | `count-has-no-time-limit` |
| review-82 | hang |  | It needs 65,536 keys, and no check asks that a count succeeds under load. |
| review-405 | hang | yes | It needs 65,536 keys, and no check asks that a count succeeds under load. |
| STORE-15 | other |  | `other-scans-void-a-cursor` |
| operator-18 | other |  | `strangers-evict-clients` |
| protocol-4, operator-11 | hang | yes | It needs 64 MiB of logged replies at once. No patch was tried. |
| review-301 | slow |  | Its code is gone: a snapshot sends no key again. |
| review-440, -470 | slow |  | Its code is gone: a snapshot sends no key again. |
| review-131 | slow | yes | `chunks-are-counted-twice` |
| review-300 | slow |  | [Its patch](real-bugs/slow-to-apply-stays-out.patch) passed twelve plans, and 120 core-seconds of `comebacks`. |
| STORE-6, protocol-10 | hang |  | `outdated-copy-fills-disk` |
| review-340 | hang | yes | The checks let any full disk end a process. No patch was tried. |
| STORE-7, protocol-6 | hang |  | `tail-slow-only-for-reads-stays` |
| audit-1 | slow |  | `starved-node-leaves-late` |
| operator-16 | hang | yes | No simulated time passes within a handler. |
| review-311 | hang |  | No simulated time passes within a handler. |
| protocol-5 | hang |  | `log-files-stay-open` |
| operator-5 | hang | yes | `strangers-lock-clients-out` |
| protocol-3 | lost |  | It needs chosen bytes. |
| operator-4 | hang |  | It needs chosen bytes. |
| operator-15, review-20 | hang | yes | It needs chosen bytes. |
| review-310 | wrong |  | It needs chosen bytes. |
| review-21 | lost |  | It needs chosen bytes. |
| upgrade-4 | hang | yes | Its code is gone: `serve` refuses format 1. |
| review-404 | hang |  | `stray-file-stops-a-boot` |
| review-72 | slow |  | It needs real TCP. |
| review-storage-1 | other | yes | It needs 170,000 files. |
| operator-17 | other |  | It is a matter of policy. |
| review-313 | other |  | `half-close-gets-no-reply` |
| review-24 | other | yes | `stray-blank-node-is-not-named` |
| review-201 | other |  | Its code is gone: `serve` refuses format 1. |
| review-322 | other |  | Its code is gone: `serve` refuses format 1. |

## All of them hunted, on an idle machine

At f9d8e37d each patch was hunted once: `reprise zoo --real --only NAME --no-shrink --budget 600 -j 4`, with a new state directory. The numbers are core-seconds.
The five patches outside `zoo` were not hunted. **The share fell, from 29 of 36 to 33 of 54.** Many of the misses are new patches, but some were found before.
New specialists and variants have thinned the shares of the old ones, which may be why; that was not tested. From here on, the set-aside bugs are no longer unseen.

### Set aside: 6 of 15 found, median 78 core-seconds

Found: abandoned-write-lands-late 15 (linearizability), stop-closes-a-long-pipeline 63 (replies), spare-ends-the-lease-wait 67 (lease), full-links-change-the-chain 88 (efficiency), emptied-disks-serve-an-earlier-state 199 (linearizability), uncommitted-start-supersedes-a-lineage 266 (durability).

Missed, and lose data: blank-member-returns-to-old-lineage 601, recovery-from-part-of-a-backup 601.

Missed, others: all-wait-for-a-node-that-cannot-copy 601, chunks-are-counted-twice 601, lookup-has-no-time-limit 601, rest-of-a-batch-does-not-wait 601, strangers-lock-clients-out 601, stray-blank-node-is-not-named 607, unread-replies-cut-clients-off 603.

Of the nine whose header says "its note was not read, and no hunt was tuned on it", three were found.

### The rest: 27 of 39 found, median 89

Found: stray-file-stops-a-boot 2 (durability), half-close-gets-no-reply 6 (replies), rollback-past-a-recovery 6 (liveness), log-files-stay-open 11 (resource_limits), stop-without-a-chain-takes-ten-seconds 17 (availability), old-disk-erases-a-recovery 23 (durability), handler-reads-what-lookups-left 28 (efficiency), rebuild-floods-its-link 43 (efficiency), replaced-process-still-votes 56 (agreement), recovered-chain-loses-a-disk 58 (liveness), backup-trusts-its-lender 60 (runbook), killed-restore-cannot-be-repeated 65 (runbook), unknown-keeps-a-slow-chain-failing 67 (liveness), recovery-must-show-that-it-served 89 (liveness), frozen-tail-trusts-its-lease 100 (lease), stop-drops-replies 113 (replies), one-slow-link-sets-the-pace 125 (availability), count-has-no-time-limit 130 (liveness), fast-reader-waits-for-ticks 140 (efficiency), lost-start-splits-nodes 143 (liveness), lossy-node-pays-nothing 210 (availability), late-order-is-called-refused 212 (runbook), long-pipeline-deadlocks 215 (replies), tail-slow-only-for-reads-stays 220 (availability), slow-reader-is-refused 232 (replies), recovery-skips-the-lease-wait 299 (lease), emptied-disks-serve-nothing 470 (linearizability).

Missed (none loses data or answers wrongly): few-long-syncs-drop-a-member 602, load-hides-a-slow-link 602, node-that-sends-no-entries-is-kept 601, outdated-copy-fills-disk 601, refused-pipeline-closes-early 602, returning-node-stays-out 600, saturated-window-leaves-a-client-out 601, starved-node-leaves-late 602, many-lanes-outlast-the-load 630, other-scans-void-a-cursor 601, pipeline-is-closed-while-it-is-sent 601, strangers-evict-clients 601.

## Why some are still missed

[Interrupted steps](interrupted-steps.md) and [reaching limits](reaching-limits.md) were tuned on the misses above. These are the ones that a hunt is still likely to miss, by their hit rates or their plans. No whole hunt was run for this table.

| Bug | Cause |
|---|---|
| `stray-blank-node-is-not-named` | It takes eight faults in order, around a recovery whose START reaches one used disk. `operators` had no hit in 20 core-seconds. |
| `chunks-are-counted-twice` | It needs 55 s of load, where `comebacks` gives 30, with checkpoints of 1 KiB, jobs near 20 ms and a long log. Its plan passes once any of those changes. |
| `load-hides-a-slow-link` | Its plan has 38 MB of writes, where a burst has at most 12, and the symptom of the declared `failure-on-a-thin-network`. `under_pressure` had no hit in 20 core-seconds. |
| `starved-node-leaves-late` | It barely exceeds the limit: its plan fails under 6 of 48 lucks, and 5 of those have the symptom of the declared `slow-link-is-dropped-late`. |
| `strangers-evict-clients` | About one hit in a hunt. It needs one noise of four, at full length, and then a client with a larger buffer than any stranger's. |

`saturated-window-leaves-a-client-out` and `returning-node-stays-out` needed no change. They had 8 hits in 20 core-seconds of `overloaded-links` and 9 in 60 of `comebacks`, or about three in a hunt.
