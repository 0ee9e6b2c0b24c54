# Bugs found in chainkv

These are real mistakes, not planted ones. Of those here, only [some in backup and recovery](#found-in-backup-and-recovery) were seen to lose data.
[The audit](../audit/README.md) later found worse, and each of its bugs has a file `bug-*.md` in [the journal](../README.md#the-audits-bugs).

A name such as `deaf-head-stops-all-writes` is that of a patch in [`zoo/`](../../zoo/README.md) that brings the bug back, and of
a plan that then fails. `scripts/test` proves each pair. The exceptions are listed under
[bugs that have no patch](#bugs-that-have-no-patch), and the plans for mistakes in the test are in `chainkv/sim/regressions/`.

## Open

[The known issues](../../docs/known-issues.md) have the whole list.

[The limits](../../docs/reprise/limits.md) say what the tester does not attempt, and [the protocol](../../docs/chainkv/protocol.md#what-is-promised) what the store does not.

## Overload and slow nodes

The journal explains the [first ten fixes](../judging-health.md), [the next](../proving-old-bugs.md), and [those that use deadlines](../deadlines-at-the-head.md).

| Name | What went wrong | The check that finds it |
|---|---|---|
| `cold-read-outlasts-its-client` | A request was looked up whole. On cold caches it ended after its client had given up, and so did every retry. | Every key can be read back. |
| `long-lookup-taken-for-stall` | Such a lookup was taken for a stuck disk: 157 chain changes with no fault. | The chain needs a fault to change. |
| `overload-drops-a-member` | When all checkpoints were slow, the first member to fill its memory was dropped. | The same. |
| `slow-disk-stays-in-chain` | A disk with syncs of under 2 s set the pace of all writes. One that slowed by steps stopped them for 5.3 s. | A slow node is out within 5 s. |
| `slow-link-stays-in-chain` | So did a slow link. | The same. |
| `damaged-copy-fills-disk` | On a disk over half full, the damaged copy left no room for its repair. | All five nodes rejoin, with `disk_bytes` set. |
| `outdated-copy-fills-disk` | So did outdated data, for a node that had been away for long. | The same. |
| `rebuild-starts-again` | Any interruption threw a partial snapshot away. | A rebuild resumes. |
| `snapshot-waits-for-unknown-commit` | A mistake in that fix: a sender that had restarted could not checkpoint until the chain started, and the chain waited for its snapshot. | A chain forms once faults stop. |
| `cold-read-cut-too-little` | A mistake in the first fix: a lookup kept at least eight keys, too many if their values are long. | Every key can be read back. |
| `long-sync-is-never-forgotten` | A mistake in the new health module: after three disks had stalled, their last sync kept every timeout at over 20 s. | A chain forms once faults stop. |
| `backlog-is-sent-too-late` | A gateway served its queue strictly in order. Under a backlog, with writes that took over half of the timeout, each set out too late. | Writes succeed through every node. |
| `busy-lane-stays-with-one-client` | A mistake in that fix: if a write took over four fifths of the timeout, only the client that had just been answered had a batch new enough to be sent. | The same. |
| `head-logs-requests-too-late` | The head served its own queue strictly in order too. Behind a small window, nearly every request was logged too late for its gateway. | The same. |
| `abandoned-requests-outlast-the-load` | Each timeout freed a lane, and the head logged that lane's next request too. With entries that took seconds to apply, working them off outlasted the load by over 40 s. | The same. |
| `many-lanes-outlast-the-load` | That fix still let each of 160 lanes put an entry in the log, and timed only one entry at a time. | The same. |
| `saturated-window-leaves-a-client-out` | Behind a small window, who got a turn was left to chance, and clients that paused between tries always lost. | The same. |
| `window-is-never-free-in-time` | Where a write took most of the timeout, a lane could miss the window's free moment for ever. | The same. |
| `lookup-has-no-time-limit` | A lookup's size fell only once one had ended, and took no account of long values, so retry after retry outlasted its client. | Every key can be read back. |
| `one-slow-job-drops-a-member` | One checkpoint job that happened to outlast a short `stall_ms` got its node dropped. | The chain needs a fault to change. |
| `handler-reads-what-lookups-left` | A lookup stopped at 2 MiB, and the handler read the rest. One transaction silenced all five nodes for 16 s. | No handler waits for the disk. |
| `overtaken-heartbeat-is-believed` | A heartbeat that had been delayed for seconds replaced a newer one, so members were dropped for slowness that was long past. | A chain changes only for a reason. |

## Reads, order and failing nodes

The audit found these on real processes. Each has a file in [the journal](../README.md).

| Name | What went wrong | What the simulator lacked |
|---|---|---|
| `frozen-tail-trusts-its-lease` | A tail that had been frozen with all its clocks served stale reads. | The fault `freeze`. |
| `abandoned-write-lands-late` | A write that got `UNKNOWN` overwrote its connection's next, acknowledged one. | `linearizability` let such a write take effect at any time. |
| `unknown-keeps-a-slow-chain-failing` | A mistake in that fix: its empty requests kept a slow chain overloaded, and used up the time of the writes that waited for them. | Nothing: an older plan in the zoo showed it. |
| `all-wait-for-a-node-that-cannot-copy` | All waited for a member that kept asking for the log and never got it. | `availability` left out a node that loses messages. |
| `proposer-that-cannot-copy-keeps-proposing` | Such a node proposed again and again, and kept the others sealed. | The same. |
| `lossy-node-pays-nothing` | A node that lost 30% of its messages was picked for one chain after another. | The same. |
| `node-that-sends-no-entries-is-kept` | A node whose entries were lost on the way out was never blamed, so each new chain stalled. | `availability` covered only entries that were lost on the way in. |
| `blank-member-returns-to-old-lineage` | A blank member of a forced chain set its copy aside, on hearing nodes that had yet to learn of that chain. | The profile `forced-recovery`. |
| `lost-start-splits-nodes` | If the START of a recovery was lost, its members and the other nodes stayed in two lineages. | `liveness` excused any split after an interrupted recovery. |
| `recovered-chain-loses-a-disk` | If a recovered chain of three lost a disk before the absent nodes heard of it, no chain formed again. | A guided hunt, in 1 of 128,613 short runs. |

## Found by the simulator

| Name | What went wrong | Fixed in |
|---|---|---|
| `reordered-appends-collapse-the-chain` | A member dropped appends that arrived early. On a reordering network each resend then gained only an entry or two, while retries kept the window full. The chain crept, so it never looked stalled. | `279b8f4` |
| `full-window-starves-a-gateway` | The head dropped requests while its window was full. Retries follow ticks, so one gateway could lose every time. | `279b8f4` |
| `slow-snapshot-never-catches-up` | Each snapshot chunk was synced before the next was asked for. With a slow disk, the source had always trimmed its log by the end. | `352a49f` |
| `proposer-waits-on-a-wiped-source` | A proposer counted any answer from its log source as progress. If the source came back empty, it waited for ever, and all the others waited for it. | `d162244` |
| `repeated-chunks-start-a-message-storm` | Each duplicate of a log chunk led to a request of its own, so duplication made the traffic grow exponentially. | `8e04cc7` |
| `old-offers-restart-a-snapshot-without-end` | A late or repeated offer restarted a snapshot's copy, and the request that followed brought another offer. Under duplication that grew exponentially. It showed as the one seed that took 300 MiB: 78,450 restarts in 18 s left thousands of half-written files. | Before `355af21` |
| `slow-jobs-slow-every-read` | Every read of a large state waited for a job to warm the cache, even when the lookup was instant and jobs were slow. It was found before that change was published. | `3102feb` |
| `tail-drift-hides-skew` | The tail compared members through its own clock, and made no allowance for that running slow during a round. It took a lease from members 502.5 ms apart. | Before `355af21` |
| `slow-checkpoints-keep-changing-the-chain` | Members took congestion for a stall, and each new chain waited for the same slow checkpoints ([more](../overload.md)). One seed in 100,000 showed it. | `2117d89` |
| `one-slow-lookup-sends-reads-to-slower-jobs` | After one lookup of half a millisecond, every read waited for a job, however much slower jobs were. It showed as soon as simulated reads took time. | `99cf3f1` |
| `stuck-head-stops-all-writes` | If the head's disk stopped, nothing reached the other members, so only the head saw a stall; and a node with a stuck disk never proposed. All writes stopped until the disk came back. | `147842e` |
| `deaf-head-stops-all-writes` | A head that heard nobody still sent heartbeats, and its idle members saw nothing wrong. All writes stopped until the link came back. Both showed once liveness was judged [during faults](../mutants.md). | `147842e` |
| `retries-swamp-a-slow-chain` | The head logged every retry of a request that was still on its way. In a slow chain three entries in four were retries, which kept it slow ([more](../overload.md#retries)). Guided search found it. | `01ede06` |
| `half-deaf-node-spoils-every-chain` | A proposer picked nodes one by one. If the first heard only the proposer, it shut out all the rest, and the same useless chain was formed again and again, though four nodes were fully linked. No write got through until the partition ended. It failed 3 of 1,991,323 seeds in [the large run](../audit/results.md). | `f85b885` |
| `slow-disk-is-sent-for-and-left-out` | A node whose syncs took over 150 ms was sent for every second and never waited for, so the chain kept changing. It showed as soon as simulated disks could [stay slow](../slow-disks.md). | `0c5fabb` |
| `tiny-checkpoints-starve-a-rebuild` | A lender read a sixteenth of `checkpoint_bytes` in each job. With checkpoints of 1 KiB and jobs of 300 ms, a rebuild took 36 s, and missed the deadline. Guided search found it; no real setting comes near. | Before `355af21` |
| `void-entries-shorten-a-chunk` | A lender chose batches for a chunk by their size, void entries included, and so could send a nearly empty one. Guided search found it. | `5514f76` |
| `stuck-proposer-holds-off-its-rivals` | A proposer took each request from a member for progress, even one that its own stuck disk could not answer. It never gave up, and the others waited for it. It showed in 1 of 22,000 seeds with cold caches, once a stuck node [no longer fell silent](../off-the-loop.md). | Before `355af21` |
| `proposer-waits-for-a-member-that-is-ahead` | A node that came back from a partition froze a bare quorum. One member then caught up past the proposer's log and would not confirm, and the proposer waited for two timeouts. One short partition stopped writes for 5 s ([more](../stale-reports.md)). | With that plan |
| `late-heartbeats-of-earlier-processes` | A late heartbeat from a node's earlier process replaced that of its present one, so its peers thought that it had left, and changed the chain. `chain-changes-after-three-crashes` in `chainkv/sim/regressions/` is the same bug. | With that plan |
| `very-late-heartbeat-seems-new` | Heartbeats were ordered by a clock that wraps, so one that was 33 to 65 s late shut out the fresh ones. `reprise verify` found it while it tested the fix above. | With that plan |

### Bugs that have no patch

| Name | Why not |
|---|---|
| `old-offers-restart-a-snapshot-without-end` | It can no longer happen. A copy goes on from the receiver's cursor, which no offer resets. |
| `repeated-chunks-start-a-message-storm` | A sender now reads one chunk at a time for each peer, which bounds the traffic. With the fix undone and every message duplicated, there are a fifth more messages. |
| `one-slow-lookup-sends-reads-to-slower-jobs` | It can no longer happen. Every lookup is an IO task, and the code that chose between ways is gone. |
| `stuck-head-stops-all-writes` | A head now forwards entries before it syncs them, and reports its own slow disk. `slow-disk-stays-in-chain` guards the second. |
| `slow-snapshot-never-catches-up` | A snapshot now follows the log, which its peers keep, so slow chunks only make it longer. With the fix undone, search found one failure, which needed `log_pin_bytes = 0` and a restart of every node. The fix is unguarded. |
| `tiny-checkpoints-starve-a-rebuild`, `void-entries-shorten-a-chunk` | They only slowed a copy down, and a slow, steady copy breaks no promise now that the deadline follows progress. With either fix undone, a search of 20,000 runs found no failure. Both fixes are unguarded. |
| A new tail dropped the reads that came before it had applied its START, so they waited for `retry_ms`. | No check limits one read's wait. `a_new_tail_keeps_the_reads_that_come_early` in `tests/checks/stories.rs` guards it. |

## Found under load, on real machines

| What went wrong | Why no seed showed it | Fixed in |
|---|---|---|
| A node's file grew for as long as it lent a snapshot: by 2.1 GiB in one rebuild ([more](../moving-snapshots.md)). | Nothing looked at a file's size. `tests/checks/space.rs` now does. | `3102feb` |
| On a cold cache, checkpoints took so long that writes stopped ([more](../large-checkpoints.md)). | Simulated reads took no time. They [now do](../sorted-runs.md#reads-that-take-time). | `3102feb` |
| Under steady load a returning node could stay just behind for ever, and never rejoin ([more](../rejoining-under-load.md)). The audit found it, on one machine. | `liveness` is judged once the load has stopped. A story in `tests/checks/stories.rs` now restarts a node under load; seeds still do not judge that. | `d17a075` |
| A head whose checkpoints fell behind admitted no writes, looked idle, and was not replaced. That [stopped writes for 35 s](../audit/results.md). | No fault slowed one node's jobs alone. `job_stall` now does, and `tests/checks/overload.rs` tells the story. | `2117d89` |
| With every disk slow, a chain that was moving was taken for stalled. No write got through [for 17 s](../audit/results.md) ([more](../slow-disks.md)). | Simulated disks were quick or stopped. The fault `disk_slow` is now in three seeds of ten, and `slow-disks-keep-changing-the-chain` is its plan. | `0c5fabb` |
| A node waited for its disk in its event loop: to write its log, or to read a key that was not in memory. It then sent no heartbeat and answered no client, for up to 11 s on slow disks and for as long as one was frozen ([more](../off-the-loop.md)). | Simulated writes never waited, and no check minded a silent node whose disk had stalled. Now half of all seeds set `stalls_block_writes`, and `liveness` wants every heartbeat. Plan: `frozen-disk-silences-a-node`. | `eb6c1e9` |

## Found by reading

The simulator missed these, so each marks a blind spot.

| What went wrong | Why no seed showed it | Fixed in |
|---|---|---|
| All reads stopped if a probe round took longer than a tick. Plan: `slow-links-stop-all-reads`. | Liveness is judged in the calm, when the reference profile's links are fast. | `5dcf3aa` |
| A very large batch crashed every node that was asked for it. | Simulated values are small, and simulated messages have no size limit. | `502ee27` |
| Many tiny keys, or retries of one large read, used far more memory than the settings say. | No check measures one node's memory. | `50076f1`, `5dcf3aa` |
| When a log file was missing, the files before it were deleted and not set aside. | No fault removes a single file. | `3baa564` |
| In an outage, a long read that went ahead in a gateway's queue gave one deadline to reads that were seconds apart. In its test one was due 3 s late, and another failed 3 s early. | Simulated values are small. | With its test, in `chainkv/fuzz` |

One more broke a promise without giving a wrong answer: skew was confirmed only against the tail,
and the check made the same mistake. It is fixed in `e77a46a` ([more](../pairwise-skew.md)).

## Found by hostile input

[The journal](../strangers-and-overload.md) has the details, and `chainkv/fuzz` the tests.

| What went wrong | Why no seed showed it |
|---|---|
| Clients that read long values kept the tail from its heartbeats, and the chain kept changing. | Simulated values are small, and handlers take no time. |
| A log batch with a true checksum and a falling epoch crashed every boot. | No fault forges a checksum. |

## Found in backup and recovery

An audit of real processes found these. They are in the operators' commands, so they have no plan and no patch.
Each has a test in `chainkv/server/tests/processes/backups.rs`.

| What went wrong | Why no seed showed it |
|---|---|
| `backup` confirmed a copy of a disk that had lost its newest log file, and the restored cluster **lacked acknowledged writes**. | The simulator backs up only intact disks. |
| `backup` took a damaged last batch for a torn write and cut it off, even after a planned stop. | The same. |
| If the restored node was slow to boot, `recover` started an empty cluster. When that node arrived, its log **replaced acknowledged writes**. | The simulated operator does not run `chainkv recover` itself, and never restores a cluster. |
| An interrupted `restore` left a directory that `restore` refused and `serve` took for a blank disk. | A simulated restore is never interrupted. |
| Every local user could read the data and its backups. | Simulated disks have no permissions. |

## Mistakes in the test itself

| What went wrong | Fixed in |
|---|---|
| The durability check followed a stale log once a damaged disk's file names were used again. | `a66bbfb` |
| Two requests shared a fingerprint in that check. | `3ea4373` |
| A suspension was withheld after the simulator had already cut its process off, because a crash was to come before it woke. The node was then down with no fault on record, and `efficiency` blamed the store. Plan: `withheld-suspension-cuts-off-a-node`. | With this line |
| After all five disks were wiped during first boot, the simulated operator founded a second cluster. It took 11,000 seeds to show. Plan: `operator-forces-after-every-disk-is-wiped`. | `85b3e4b` |
| The durability check missed entries in a log that had been cut back below its first file. Plan: `log-cut-back-below-its-first-file`. | `609cec7` |
| The lease check blamed a tail for skew that no node could see: two clocks stepped together, after one was read and before the other. Guided search found it, once in two core-hours. Plan: `two-clocks-step-within-a-probe-round`. | with that plan |
| The check of a snapshot's memory added up copies that had been given up and freed. It failed 1 seed in 8,000. The check has since been deleted. | before `355af21` |
| The check of who is put in a chain judged a process by the report of a later one on its machine. Guided search met it about once in 1,000 core-seconds. The check has since been deleted. | `44f6749` |
| The check of a snapshot's memory counted a chunk again each time that the next was asked for. It failed 414 of 3,000 seeds of a profile dense with reordering. The check has since been deleted. | `44f6749` |
| The check of needless chain changes blamed a store that had only three nodes up, with a link between them cut. It failed 4 of 8,000 seeds of a profile dense with partitions. Plan: `no-three-nodes-hear-each-other`. | `1faaeb4` |
| A crash that waited for a stalled disk kept its node down for longer than the simulator told the checks, so they blamed the store for the outage. It failed 1 seed of the 4.1 million in [the large run](../audit/results.md). Plan: `late-crash-outlasts-its-strike`. | with that plan |
| The check of a node's unapplied log took a wait for a checkpoint and a later one for a lookup as one wait. It failed 5 of 2,500 seeds of a profile dense with disk faults. The check has since been deleted. | `8fe16b8` |
| The check of heartbeats excuses a lookup that was cut short on purpose, but missed one that began just before a heartbeat and ended after it. Plan: `short-lookup-ends-after-a-heartbeat`. | with that plan |
| The check that every command is answered blamed a node whose handlers were still reading because of such lookups. Plan: `short-lookup-outlasts-the-faults`. | with that plan |
| `liveness` demanded reads that the plan's disks could not serve in time, and judged writes before their timeout. Plans: `read-needs-more-than-its-timeout` and `burst-outlasts-the-calm`. | with those plans |
| A mistake in that fix: one account, read back alone, was taken for an audit of its group. Plan: `one-account-is-no-audit`. | with that plan |
| `durability` blamed a blank member that started again during first boot, with no data to lose. Plan: `blank-member-starts-again-at-first-boot`. | with that plan |
| The checks passed a command that was never answered during faults, a forced recovery that kept the wrong log, and any failure to recover after three wipes. [The zoo now has each.](sim-false-passes.md) | with those patches |

## In the driver and the farm

Most of these showed as [tests that failed now and then](../tests-that-race.md). [The farm's audit](../../docs/promises.md) has more.

| What went wrong | Fixed in |
|---|---|
| For a moment after a hunt was killed, a child that it was starting still held its lock, so `hunt --resume` found nothing to resume: 2 times in 3,000. A worker's spool was locked the same way. | `8b92e21` |
| A seed whose failure was reported after its lease had expired could be missing from its campaign's statistics. | `aa910ee` |
| After an edit to the system, a guided hunt could report a false `liveness` failure: a saved plan that now needed more than its shortened calm was run a second time as it had been saved. | With this line |
| The same false failure could follow if the search's process was killed from outside. | With this line |
| A worker that restarted with a new token lost its spooled failures, and a cancelled campaign dropped late ones. | With this line |
| With more than eight corpora in use, a coordinator dropped them unsaved. | With this line |
| `farm up` could exit a moment before its workers' builds had ended. | With this line |
