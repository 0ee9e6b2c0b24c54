# Specialists: finding bugs with only the checks that a client can make

**Problem.** With chainkv's own checks, guided search found an unseen bug in 10 core-seconds. With only what a client
sees, it took 103, and missed the stale reads. Prototypes of four remedies each gained on one kind of bug, and lost
the gain when all were used in one run.

**Choice.** Each run comes from one specialist, and all specialists share what the runs show. Most runs read their
writes back through every node. [The guide](../docs/guided-search.md) describes them.

**Result.** The search is 2.5 times cheaper on the bugs that it was developed on. **On the other half of the bugs it is no
cheaper overall:** 2.7 times cheaper on the five raft bugs that took over ten seconds, and 1.4 times dearer on chainkv's.

## How it was measured

The bugs were those of the three zoos that a client might see, and some more planted in the raft example and in the
`raft` crate. Each system had one build with all its bugs behind switches, and the store was kept as it was early in
this round. A trial had one core and 120 core-seconds, with no corpus, no reference seeds and no second runs, so a real
hunt costs more. Only `linearizability` and `liveness` counted, and only if the plan passed with the bug switched off.
Assertions were off. Processors differed by up to a factor of two. The switches were not kept; `cargo xtask search-cost`
measures real hunts on the patches.

A cost is all the CPU time of a bug's trials over its finds. In the means, a bug that was never found counts at twice the
time spent. With four trials, a gap under threefold on one bug may be noise. Five trials of 40ec001 had not ended, and are
left out.

Seven development bugs are left out. One is invisible to clients by design. Six were planted in the `raft` crate later, and some of
them may be invisible too; the search found one at once, two rarely, and three never.

The evaluation half was never used to shape a specialist that was kept. But its patches had been read, and its ablation
decided what to remove and the final shares. The previous search had been developed on many of its chainkv bugs.

| Geometric mean, core-seconds | 355af21 | 40ec001 |
|---|--:|--:|
| Development half, 20 bugs | 14.4 | 5.7 |
| Evaluation half, 34 bugs | 8.0 | 8.0 |
| Its 14 chainkv bugs | 66 | 92 |
| Its 20 raft and omnipaxos bugs | 1.8 | 1.5 |

**Development half**

| Bug | 355af21 | 40ec001 |
|---|--:|--:|
| lease-ignores-suspension | 1.7 (4/4) | 2.4 (4/4) |
| silent-tail-not-waited-for | 2.7 (4/4) | 1.2 (4/4) |
| read-matched-by-number | 24 (4/4) | 6.4 (4/4) |
| lease-wait-by-applied-chain | 84 (3/4) | 104 (3/4) |
| other-boot-means-tail-left | 364 (1/4) | 27 (4/4) |
| outdated-lookup-is-kept | none in 4 | 96 (3/4) |
| torn-header-not-mended | none in 4 | 304 (1/3) |
| boot-keeps-longer-stale-log | 442 (1/4) | 477 (1/4) |
| truncation-keeps-void-start | 52 (4/4) | 111 (3/4) |
| snapshot-rename-unsynced | 31 (4/4) | 21 (4/4) |
| boot-trusts-page-cache | 7.2 (4/4) | 3.7 (4/4) |
| lease-wait-900 | none in 4 | 76 (3/4) |
| raft: lease | 1.1 (4/4) | 0.2 (4/4) |
| raft: rename-before-sync | 3.2 (4/4) | 1.0 (4/4) |
| raft: torn-tail-kept | none in 4 | 146 (1/2) |
| raft: boot-trusts-cache | 0.4 (4/4) | 1.1 (4/4) |

4 more cost under a second with both.

**Evaluation half**

| Bug | 355af21 | 40ec001 |
|---|--:|--:|
| boot-keeps-void-batches | 33 (4/4) | 106 (3/4) |
| confirm-ignores-boot-id | 422 (1/4) | 405 (1/4) |
| copying-clears-blank | 17 (4/4) | 82 (2/3) |
| loan-outlives-install | 209 (2/4) | none in 4 |
| loan-resumes-after-gap | 366 (1/4) | none in 4 |
| new-copy-inherits-old-part | 364 (1/4) | none in 4 |
| new-session-renumbers-reads | none in 4 | 44 (4/4) |
| reads-before-backlog-applied | 1.3 (4/4) | 2.1 (4/4) |
| recovery-with-four | 0.3 (4/4) | 1.9 (4/4) |
| resend-acked-by-middle | 1.3 (4/4) | 1.4 (4/4) |
| run-hides-newer-last-key | none in 4 | none in 4 |
| session-named-by-boot | 408 (1/4) | 125 (3/4) |
| stale-append-accepted | 21 (4/4) | 34 (4/4) |
| start-on-majority | none in 4 | none in 4 |
| raft: vote-not-saved | 20 (4/4) | 13 (4/4) |
| raft: snapshot-drops-tail | 19 (4/4) | 2.0 (4/4) |
| omnipaxos: boot-count | 1.6 (4/4) | 1.3 (4/4) |
| omnipaxos: lazy-decision | none in 4 | none in 3 |
| raft: dup-append-truncates | 16 (4/4) | 6.2 (4/4) |
| raft: commit-past-new | none in 4 | none in 4 |
| raft: persisted-kept | none in 4 | none in 4 |
| raft: old-vote | 27 (4/4) | 13 (4/4) |
| raft: leader-counts-unsynced | 202 (2/4) | 104 (3/4) |

11 more cost under a second with both.

## What each part adds

At ce8beaa, one part at a time was switched off, for four trials of 80 core-seconds on each of 20 evaluation bugs. A figure
is the finds over the finds expected from all configurations together, so below 1 means that the part was missed.
**The noise is large:** about 35% in the first column and 25% in the others, as the first row shows. A specialist with
a twentieth of the CPU, which matters to one bug in twenty, cannot show here. So the specialist that made each failing plan was counted too.

| Switched off | Hard chainkv (8 bugs) | Hard raft (5) | Easy (7) | Decision |
|---|--:|--:|--:|---|
| Nothing | 0.5 | 1.3 | 0.9 |  |
| All signals, so that every plan is random | 1.0 | 0.5 | 2.2 |  |
| Reads after writes | 0.8 | 0.8 | 0.7 | kept |
| Quorum shifts | 0.8 | 0.7 | 0.3 | kept |
| `extreme_settings` | 0.8 | 0.9 | 0.8 | kept |
| Signal `counter_order` | 0.7 | 0.7 | 0.8 | kept |
| Signal `sequences` | 0.5 | 0.8 | 1.7 | kept |
| `rare_features` | 0.9 | 1.5 | 1.2 | kept; first to `confirm-ignores-boot-id` in 7 of 9 finds |
| `lost_writes` | 1.4 | 1.3 | 1.4 | kept; first to `leader-counts-unsynced` in 39 of about 60 |
| `near_misses` | 0.9 | 1.3 | 1.3 | kept, on development bugs alone |
| `stale_reads` | 1.5 | 0.7 | 1.2 | likewise |
| `crash_points` | 1.1 | 1.0 | 1.3 | likewise |
| `message_races` | 1.8 | 1.1 | 1.3 | kept on weak evidence |
| `role_changes` | 0.8 | 1.2 | 1.0 | likewise |
| `unreliable_cluster` | 1.3 | 1.0 | 1.0 | likewise |
| Markers from messages and log lines | 1.3 | 1.0 | 1.0 | kept for systems with no probes |
| Shares that move | 1.6 | 1.0 | 1.1 | kept, with no measured gain |
| Delayed messages | 1.8 | 1.2 | 1.0 | kept; reference seeds use it |
| Rolling outages | 1.2 | 1.1 | 1.0 | likewise |
| Signal of cluster states | 1.5 | 1.0 | 1.1 | **removed** |
| Signal of stale views | 0.6 | 1.4 | 1.4 | **removed** |
| Signal of the same probe across nodes | 0.9 | 1.6 | 1.3 | **removed** |
| Repeated crashes at one probe | 1.3 | 1.6 | 1.0 | **removed** |
| A specialist that struck at the rare moment itself | 0.8 | 1.5 | 1.4 | **removed** |

Only two effects are beyond the noise: guidance on raft, and quorum shifts. Reads after writes, settings at their limits and
`counter_order` were missed in all three columns, but slightly. On chainkv, guidance was no better than random plans.
Removing the three signals together, with either `sequences` or `counter_order`, changed nothing (0.99 and 1.03, against 0.98, in about 75 finds each).
The stale-view and same-probe signals were made for `only-members-confirm`, which takes a core-hour a trial and was not measured again.

## What went wrong on the way

- **A run costs more.** A short run of chainkv took 6.2 ms with 355af21's search and 11 ms with this one, on the same machines. That is about the
  size of the loss on chainkv. The previous search cost 8.6 ms with this round's simulator and checks, and most of the rest is checkpoints
  under extreme settings. Start-up was expected to dominate, but opening the engines is a tenth of a run, and their commits are a quarter. The only saving
  made was to skip checks of disks whose properties are not reported.
- **The search selected against the reads.** It prefers the cheapest plan for each feature, so most parents soon had no reads after
  writes. A mutation now adds them from its moment on, which leaves the parent's run as it was until then.
- **Reaching a bug is not showing it.** With the store's own checks for comparison, 1 to 10% of the runs that broke an invariant showed
  a client anything. `lost_writes` raised that to a third for `boot-trusts-page-cache`.
- **Two specialists failed** (4595229, removed in be9d698). One disturbed nodes that were catching up under load, and one made rare states last
  under load. With two fifths of the CPU they found 6 failures in ten storage bugs, and none in four of the snapshot bugs. Snapshot transfer remains the weakest area.
- **Random plans are best for easy bugs**, by a factor of two. After the trials above, they were given extra turns early in a search. That
  took 14 easy bugs from 0.73 to 0.62 core-seconds, in twelve trials each. The hard bugs were not measured again.
- **Two false alarms.** A crash point that met a pause left its node down for good. The ready-made clients read 60 keys at once and again every 250 ms,
  which swamped omnipaxos; they now read four at a time.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A **specialist** makes plans that aim at one kind of bug. Its share of the CPU varies between
half and double the base share, and grows while it finds new features. If `--properties` leaves out `availability`,
the four that test service get a quarter of theirs.

| Specialist | Its plans |
|---|---|
| `cycles` | Repeat a few failovers, lost heartbeats, restarts and reflexes round after round, sometimes under steady load. |
| `reflexes` | Answer a rare message or probe with a fault, or do what led to it again on other nodes. |
| `random` | Patterns such as rolling outages, or messages delayed across a restart. |
| `rare_features` | Return to a moment that few runs reached, and change the faults there. |
| `lost_writes` | Cut every node's power just after an acknowledgement or a failed sync. |
| `long_faults` | Keep a shortage, or a spare beside its old machine, going for a long time under load. |
| `one_failure` | Give a well cluster light load and one long fault, to test its service meanwhile. |
| `under_pressure` | Do the same under heavy load, with one node or all short of bandwidth, disk or processor. |
| `comebacks` | Have a node return under writes that never let up. |
| `client_shapes` | Send one node deep pipelines, long values and slow readers, perhaps while it stops. |
| `extreme_settings` | Put most settings at a limit together. |
| `near_misses` | Make small changes to the runs that came closest to a violation. |
| `crash_points` | Cut the power before each distinct disk call, with small subsets of the unsynced changes surviving. |
| `stale_reads` | Isolate a node that answers reads by itself. |
| `message_races` | Delay, repeat or lose one kind of message while a node restarts. |
| `thread_races` | Stall an executable's threads at shared memory that no lock guards, and kill it meanwhile. |
| `role_changes` | Stop each node as soon as it gains a role. |
| `operators` | Carry out a step of the runbook, or start a spare, during an outage. Then bring old disks back, or lose the present ones. Roll a version or a setting out to every node. |
| `unreliable_cluster` | Lose many messages, or slow every disk, throughout. |
| `seeds` | Seeds of the profile and of its variants, most of them cut short. |

Most short runs also look for stale reads. After each fault or change of role, a client writes a key, and then reads it through every node.

A **reflex** is a fault that waits for something that the system does: the power fails just after a node has sent a vote, or a reply is
held until another node has taken over. Many new plans also have echoes and lulls.
