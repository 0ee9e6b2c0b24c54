# The real bugs of operators, machines and versions, and what a hunt needed to find them

At aa1cdfea, `journal/bugs` held 92 bugs of the store, of which hunts had found 6. This entry covers those that need an operator, a second machine or another version,
those that the hunt of that time could reach, and all that lost data or answered wrongly. Which bug needs what is model-labelled.

## The list

It was fixed before any hunt. Every third row of the table of 92 was set aside, to be planted and hunted only once the tester was finished. Of this group, those are
operator-9, -13, -14 and -23, blank-member, review-80, -261, -371 and -493, and review-protocol-2. Their notes were not read for this work, except where they share a file with another's.

| Bug | Harm | Patch |
|---|---|---|
| STORE-1 | wrong | `frozen-tail-trusts-its-lease` |
| operator-1 | lost | `old-disk-erases-a-recovery` |
| operator-3 | wrong | `replaced-process-still-votes` |
| operator-6 | lost | `backup-trusts-its-lender` |
| operator-12 | wrong | `recovery-skips-the-lease-wait` |
| review-260 | wrong | `emptied-disks-serve-nothing` |
| upgrade-3 | lost | `examples/chainkv/versions/unknown-commands-are-skipped` |
| upgrade-6 | lost | `examples/chainkv/versions/unknown-batches-are-cut` |
| STORE-2 | hang | `handler-reads-what-lookups-left` |
| review-250 | hang | `recovered-chain-loses-a-disk` |
| lost-start | hang | `lost-start-splits-nodes` |
| review-70 | hang | `rollback-past-a-recovery` |
| review-81, review-100 | hang | `recovery-must-show-that-it-served`, since one rule fixed both |
| operator-10 | other | `late-order-is-called-refused` |
| operator-21 | other | `killed-restore-cannot-be-repeated` |

Three patches are equivalents. Lineages are in every message now, so operator-1's keeps them and ranks logs across them. A backup now copies from a running node, so operator-6's lets that node vouch for itself.
review-260's takes out the later fix of review-261 too, which would hide it. So a hunt may reach it by either route.

| No patch | Why |
|---|---|
| protocol-3, review-21, review-310 | They need chosen bytes. |
| review-23, review-protocol-1 | Their code is gone: `serve` refuses format 1. |
| rare-drop | It needs rare luck and no fault. Its patch passed 20 runs of 600 to 3,000 s with long syncs, so it was not kept. |
| audit-5 | It is open, and a documented wait. |
| review-130 | It is in the real host, and needs a peer's address to change. A simulated spare takes over the old address. |
| review-200 (lost) | It is in the real host, and needs a directory to be moved from under a paused process. No step runs beside a node's own process. |

## The default hunt

`reprise zoo --real --no-shrink --budget 600 --from 1000000`, at 7310b925, once each, on a busy machine. The last two are hunts of `downgrade.toml` with the same budget.
Every plan passes without the patch under 16 lucks. The earlier column is one hunt each before the search was changed, some with bit rot off to avoid a bug of the store.

| Bug | Earlier | Core-seconds |
|---|--:|--:|
| STORE-1 | | 33 |
| operator-1 | 91 | 69 |
| operator-3 | 50 | 87 |
| operator-6 | 22 | 43 |
| operator-12 | 93 | 163 |
| review-260 | missed in 400 | 416 |
| STORE-2 | | 22 |
| review-250 | | 152 |
| lost-start | | 152 |
| review-70 | 3 | 6 |
| review-81, review-100 | 35 | 4 |
| operator-10 | 71 | 365 |
| operator-21 | 65 | 52 |
| upgrade-3 | 45 | 39 |
| upgrade-6 | missed in 200 | 42 |

One trial says little: review-260 and operator-10 will sometimes be missed. operator-1's patch was made stricter between the columns, so that no later rule hides it.

## What was changed, and what each change gained

| Where a bug was lost | Change | Gain |
|---|---|---|
| Emptied disks were refilled before anything else happened. Wiping the other nodes at a rare feature was tried perhaps four times a hunt. | As absent nodes return from a step, each other disk is wiped or rolled back, as far as the fault budget allows. The step is aimed at a node that is present. | review-260: 82 core-seconds with only that specialist, and 416 by default. |
| Only seeds upgraded every node, and always in turn. The nodes that went last then mended the first. | The search rolls a version or a setting out, in turn or at once. | upgrade-6, as above. |
| `CLOCK_BOOTTIME` counted a freeze as a suspension. A plan written by hand passed too, which gave it away. | It no longer does. | STORE-1 through the executable: none in 1,200 core-seconds before, and many after. |
| An executable's peers kept their connections to the hung machine, so a spare never joined. | Most spares bring `break_connections`. Resetting such connections in the network would have changed what a written plan means. | operator-3 through the executable: likewise. |
| The operator reached the nodes that it was to go on without. | Half of those partitions cut clients off too. | Not measured alone. It did not bring operator-1 through the executable. |

Each patched build took 3 minutes, since a `target` that is a link made it start from scratch. It now takes 15 s.

## The executable of 3b9bb35

`VERSION=3b9bb35 reprise hunt --system examples/chainkv/operated.toml --budget 1500 --no-shrink` made 4,618 short runs and 195 seeds, of which 45 failed. They are only three findings, since most are stale reads.
Some were therefore cut down by leaving out each kind of fault, and named by what was left (model-labelled).

| Bug of the audit | What is left |
|---|---|
| STORE-1 | The tail is frozen. |
| operator-3 | A spare, and a partition between its two machines. |
| operator-2 | An old disk returns after a restore. |
| operator-6 | A node is backed up just after a crash, and restored. That program warns, but exits with 0. |
| operator-7 | A node gets an older directory as it is backed up. |

The last two have one fix, and are one row of the table of 92. With `status` awaited before each backup, neither was found.

Today's executable gave no wrong answer in that hunt. It did fail `liveness`, each time by rightly waiting for `recover` with three blank disks: a recovery had left two nodes out, and a fault then struck a third.
`damaged_disks` could not say so. Keeping the operator at work until all five serve would have hidden operator-1, and withholding the fault operator-2. So such a run may now wait, and must still be right.

The last hunt, of 3,336 short runs and 113 seeds, had no wrong answer either, and one failure: [`recover` never finishes](operated-recover-never-finishes.plan.json). It was [diagnosed later](explaining-the-clean-hunts.md).
The step's target is wiped meanwhile, so `operate` may keep asking to keep a blank node.

**A later hunt of 3b9bb35 showed no fifth bug.** It was guided, with `interrupted_steps`, and made 1,447 short runs in 1,638 core-seconds on a loaded machine. Ten had stale reads, one a lost write after a restore, and one stuck writes after a recovery.
They were not shrunk, so another bug may be among them. The other 22 failures, "step restore_early never finishes", are the description's fault: `operate is-restored` looks for a file that 3b9bb35 never writes.
Eight of those were tried with `restore` in its place, and passed. That step came after the first hunt. It wastes its runs on this version, and hides whatever follows it. It was [mended later](checking-the-finished-store.md), and that hunt showed a fifth.

## What the clean store showed

| Finding | Whose fault |
|---|---|
| A rebuild kept going back to a damaged lender. | The store's. |
| [A rolled-back node never followed a recovery.](bugs/sealed-node-never-follows.md) | The store's. |
| A copy that began again in a new lineage was no progress. | A check's. |
| The wait for a replaced process was ended only if a split was possible too. | A check's. |
| No log is removed while a restarted process reads its older files. | A check's. |
| Two recoveries that lost nothing were ordered by epoch, so the later one's lease seemed stale. | A check's. |
| With jobs of 300 ms, `join_lag_entries = 0` and no retained log, a node caught up three times in 30 s and was not taken back. | Not known. It was seen once, and its plan no longer fails. |

The last hunt of the clean store, of 30,179 short runs and 64 seeds, found only declared bugs, and one seed whose history was too hard to check: 9102123312188666679.
That was [a check's fault](false-alarms-after-recoveries.md).
