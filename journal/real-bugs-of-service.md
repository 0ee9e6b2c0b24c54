# The real outages and slowdowns, in the zoo

This covers the store's real bugs that need no operator, second machine or chosen bytes, less those that were set aside. A patch's header `Real` names its bug.

## The list

| Bug | Patch |
|---|---|
| STORE-4 | `lossy-node-pays-nothing` |
| STORE-6 | `outdated-copy-fills-disk` |
| STORE-7 | `tail-slow-only-for-reads-stays` |
| STORE-8 | `one-slow-link-sets-the-pace` |
| STORE-9 | `rebuild-floods-its-link` |
| STORE-10 | `returning-node-stays-out` |
| STORE-11 | `saturated-window-leaves-a-client-out` |
| STORE-12 | `stop-drops-replies` |
| STORE-13 | `stop-without-a-chain-takes-ten-seconds` |
| STORE-14 | `count-has-no-time-limit`. A count has no pages now, so its deadline is waived while a chain serves. |
| STORE-15 | `other-scans-void-a-cursor` |
| audit-1 | `starved-node-leaves-late` |
| protocol-5 | `log-files-stay-open` |
| rare-drop | `few-long-syncs-drop-a-member` |
| review-30 | `node-that-sends-no-entries-is-kept` |
| review-31 | `many-lanes-outlast-the-load` |
| review-74 | `load-hides-a-slow-link` |
| review-312 | `long-pipeline-deadlocks` |
| review-370 | `slow-reader-is-refused`. The kernel's steps were in the real host, and the patch puts them in the gateway. |
| review-471 | `fast-reader-waits-for-ticks` |
| unknown-keeps | `unknown-keeps-a-slow-chain-failing` |

| Bug | Why it has none |
|---|---|
| review-301, review-440 | Their code is gone. A snapshot now copies tables, and sends no key again. |
| review-300 | A patch was written. The plans that show it best fail the clean store too, by its open `node-catches-up-slowly`. Short hunts did not find it. |
| short-step | A patch was tried. Writes wait 2.9 s instead of 1.9, which breaks no promise. |
| review-361, review-442 | They need a client whose pipeline is still on its way while it reads, and simulated clients send at any speed. A patch for the first failed none of three plans. |
| review-190 | Simulated clients do not share their node's bandwidth. |
| review-311 | No simulated time passes in a handler. |
| review-82 | It needs 65,536 keys, and no check asks that a count succeeds under load. |
| operator-18 | Every simulated client logs in. |

`cold-read-cut-too-little` has left the zoo. Its mistake was that eight long values take many reads. Each now takes one, and its plan passed under 512 lucks.

## Why they were missed, and what changed

The patches were all compiled into one build, and switched on by a byte of the executable, so that a trial cost one compilation.
Rates are hits in the specialist's own CPU time, from single hunts, so they are rough. "Before" is 70 core-seconds of `one_failure` and `client_shapes`.

| Where it was lost | Change | Before | After |
|---|---|---|---|
| Too dear: a light run takes 15 ms, and shared an account with loaded ones of 150 | `one_failure`, `under_pressure` and `comebacks` have accounts of their own. A plan with much data gets a seed's sizes. | 14 runs a second | 60, 17 and 11 |
| Seldom drawn: a steady delay, or a wrong MTU with values that meet it | Both are forms of their own | STORE-8 and review-30: 0 | 20 and 12 in 30 s |
| Never drawn: reads that miss the caches | Slow reads come with a filled store and small caches | STORE-7: 0 | 1 in 40 s |
| Never judged: a return while all disks or links are slow | Those are shortages, and consecutive ones are one | STORE-10: 0 | 2 or 3 in 30 s |
| Never drawn, and each pause began a new limit | Pauses with 4 ms between, which are one phase | audit-1: 0 | 1 in 40 s |
| Never drawn: delays near the timeouts | The variants `overloaded-links` and `overloaded-disks` | Missed in the study | STORE-11: 11, unknown-keeps: 35, review-31: 1, each in 30 s |
| No check: commands that name no key | They have the same time limit as the others | STORE-14: 0 | 17 in 40 s |
| No check: replies that wait for ticks | `efficiency` counts pauses in which no pipeline is answered | Not run | review-471: 2 in 30 s |
| Never drawn: a scan beside a crowd | A bystander scans through the node that shaped clients use | STORE-15: 0 | 1 in 40 s |
| Seldom drawn: one pipeline of megabytes each way | A form of its own | review-312 and -370: 1 each | 6 and 1 in 40 s |

## The default hunt

One hunt each, with `--budget 600 --first --no-shrink` and an empty corpus, on the switched build. Each find passed on the clean store under 16 lucks. The plans were tuned on these same bugs.
**It found 14 of the 21.** Most hunts had the first form of `overloaded-links`.

| Outcome | Bugs, with core-seconds |
|---|---|
| Found | STORE-13 (2), protocol-5 (4), STORE-8 (9), STORE-4 (11), STORE-9 (15), STORE-15 (19), STORE-11 (39), STORE-14 (46), review-312 (51), unknown-keeps (55), STORE-12 (107), STORE-7 (137), review-471 (151), review-30 (271) |
| Missed | STORE-10 (604) |
| Ended early by a failure that the clean store has too | review-370 (128), audit-1 (192), review-31 (458) |
| Not hunted, and expected to be missed | STORE-6, review-74, rare-drop |

## What failed

- Counting one connection's pauses gave a false alarm, since it may wait for its turn behind others.
- One variant with slow links and slow reads together failed the clean store, about once in 30 core-seconds. With reads of 100 ms and checkpoints of 1 KiB, the store needs up to a minute to get over an overload.
  That looks like what is left of review-31, and was not diagnosed. `overloaded-disks` has larger checkpoints and tables, so **no hunt looks there**. [Both were later fixed](cleaning-the-store.md).
- `overloaded-links` first had up to 100 clients and the usual calm, and failed the clean store about once in 700 runs. Clients keep their queued commands, so the overload outlasts the faults,
  and one round of turns took longer than the calm. With 10 clients, 2 runs of 1,771 still failed. The variant now also has twice the calm. The plan above may have the same cause.
- Four sets of ranges for slow reads did not find review-31. Its plan passes once the cache, the checkpoints, the mix or the values' lengths change.
- STORE-6 needs a check that a node with room for one copy rejoins. A twin whose returning node is wiped would give that. It was not built.
