# Rebuilding and backing up by copying tables

The authors of this design left no measurements of their own. This entry was written afterwards, from the code, its history and the study that came before it.
It lists only the options that those show. The [figures](#measured) are of all the changes together, the [new engine](lsm-engine.md) included, so no change's own gain is known.

## The problem

A rebuild sent keys, and [then the new value of each key that had changed](resumable-snapshots.md). The receiver rewrote each of them, and the head slowed clients to match.
A study of aa1cdfea ran five real processes as a scale model, with a cache of 1.5% of the data and checkpoints of 512 KiB. Its machine was overloaded.

- With 1.16 GB and 24,000 writes a second, a rebuild copied 4.2 MB/s, and was a third done after 90 s. Clients fell to 10,600 writes a second.
- A backup needed a stopped node, and copied 48 MB/s. For 12 TB that is three days, after which the node needs a rebuild.
- By its reasoning, any absence of over 95 s cost a rebuild.
- Nothing read cold data, so it could rot unnoticed on every replica.

## Options

| Option | Verdict |
|---|---|
| Keep redb, with larger checkpoints | In the study, 7.3 million changed keys stopped every event loop for 1.4 to 2.6 s, and the chain broke up. |
| An LSM tree, with the rebuild by keys | The study's trial did 68 MB/s idle and 45 under load: three days for 12 TB. The receiver merges everything again, and a value is sent again for each write that names it. |
| Copy tables, and then later checkpoints' changes | The study's proposal. It was not built, and the history does not say why. |
| **Copy tables, and then the log** | Built. |

The price is that a copy can no longer go on from another peer, since each node merges into tables of its own. A lender also keeps tables that merges have replaced, and the log that follows them.

## The design

**Rebuild.** A table never changes, and its name stands for the same bytes on every node. A peer lends its latest checkpoint, and a catalog lists that checkpoint's tables.
The receiver fetches those that it lacks, with up to 16 chunks on their way. It names a table only once that is whole, has the right checksum and is durable. Then it renames a manifest into place, and fetches the log.
One rule covers every interruption: keep each table that the latest catalog names. [The protocol](../docs/chainkv/protocol.md) says what each interruption costs.
Nodes also retain up to 12 GiB of log, over an hour of full load, so that a shorter absence needs no rebuild.

**Backup.** It uses the same code, `download.rs`, and stops no node. A disk cannot show that it is complete, and a peer may be cut off. So a backup begins with a clock-free read, and borrows a checkpoint that reaches that read's index.
`--since` hard-links the tables that an earlier backup has. `chainkv verify` checks every file without restoring it.

**Scrub.** Each member reads its tables, manifest and recent log past the page cache, once in `scrub_ms` and at no more than 32 MiB a second. Each process starts at a random table, so that restarts cannot leave one unread for ever.
A damaged node says so, and serves on. It sets its data aside and is rebuilt only once all five are in the chain and it is its turn. If all that had found damage went at once, the cluster would stop.

## What went wrong

| First version | What happened | Now |
|---|---|---|
| A loan lasted ten minutes after its last request. | A node that fell behind again was lent the same snapshot for ever. | It ends once the borrower's log has reached it. |
| `log_pin_bytes` limited the lender's log too. | With a small limit, a node under load copied one snapshot after another. | The lender keeps all that its borrower needs. |
| A lender that read damage gave its data up at once. | It was rebuilt from the next damaged node, which did the same. | It serves on, and waits its turn. |
| Any node's answer renewed the patience with the lender. | A rebuild went back for ever to one that had failed. | Only the lender's answer counts. |
| Merges went on during a rebuild. | A node first merged all the data that it was about to replace. | None begins while a snapshot waits. |

[The check from outside](checking-copies.md) found the last two, and has the backup's bugs.

## Measured

aa1cdfea and d9d0e4fe were run alternately, three times each, on an otherwise idle EPYC machine of 32 cores. The study's `size-check --keys 10000000 --patience 60` ran five processes on loopback and one ext4 disk,
with 1.16 GB of records and uniform keys. A plain `cp` and `sync` of 1.4 GB on that disk followed each run.

| | aa1cdfea | d9d0e4fe |
|---|--:|--:|
| Rebuild under 24,000 writes a second, MB/s | 7.3, 7.3, 6.9 | 568.0, 528.9, 341.4 |
| Done within 60 s | No: about 38, 38, 36% | Yes |
| Clients' writes a second meanwhile | 24,000; 21,158; 22,079 | 24,000; 24,000; 24,000 |
| In the worst five seconds | 10,000; 15,000; 15,600 | 24,000; 24,000; 24,000 |
| Rebuild when idle, MB/s | 46.7, 51.3, 44.5 | 742.2, 805.0, 443.3 |
| `cp` and `sync`, MB/s | 1,482; 1,467; 1,331 | 1,526; 1,640; 1,346 |
| File reads for a cold `GET` | 2.66, 2.66, 2.65 | 1.05, 1.05, 1.05 |
| Bytes written for each byte set, with the log | 36.5, 36.5, 36.4 | 11.6, 11.6, 11.6 |
| Space over data, without the log | 1.14, 1.15, 1.14 | 1.10, 1.10, 1.10 |
| All five killed: seconds to boot | 0.47, 0.39, 0.43 | 0.13, 0.15, 0.13 |
| All five killed: seconds to a chain | 1.10, 0.99, 1.34 | 0.69, 0.67, 0.79 |

| Goal | Result |
|---|---|
| A rebuild under load is 30 times faster | Met: 72 times by the medians, and 47 for the worst new run over the best old one. |
| Clients keep 90% of their rate in the worst five seconds | Met. |
| An idle rebuild reaches half of a plain copy's speed | **Missed:** 0.49, 0.49 and 0.33. |
| A cold `GET` takes at most 1.2 reads | Met. |
| No more lines in the production crates, without tests and old formats' readers | **Missed:** 20,873 against 18,597. |

A rebuild's speed is the records' size over the time from starting the empty node until it is a member. So it includes booting and joining, and leaves out the tables' extra tenth. The old speeds under load are estimates from the files' sizes.
Under load the new rebuild lasts only 2.0 to 3.4 s, which is less than the five seconds over which the clients' rate is taken. Only the receiver's files are dropped from the page cache.
So these runs say little about a long copy from a cold lender over a real network. Zipf keys, and the speeds of a backup and of the scrub, were not measured.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

### Catching up (`protocol/catch_up/`)

A node outside the chain copies any log that is more up to date than its own, while writes go on, and joins by an
ordinary chain change once it has caught up. It might be the last intact replica, so it drops only
entries that the other log contradicts. If that log has been trimmed, it copies the tables of a peer's
checkpoint, a *snapshot*, beside its own, and swaps the two only when the copy is durable.

If the copy fills the disk, the node deletes its old state and log, and copies again (`protocol/room.rs`, `storage/outdated.rs`). **It keeps its vote, its promise and its lineage.** Its disk becomes blank, for the same reason as one that yields to a lineage.
No quorum relies on what it deleted:

- Its log did not reach the snapshot, which is committed in the same lineage. A member holds all that its chain commits, and all that was committed before. So a later chain than any of
  this process's has committed its START, and that START follows all that the earlier chains will ever commit.
- Three voters include another node of the newest such chain, and all five include its intact replica. If that chain had a later process of this very node, this one counts as replaced.
  That other node has the quorum's best log, or one that is as good.
- What the process must still remember is its promise and its table of processes, and it deletes neither. It reports and confirms nothing until its disk has followed.

The log is voided first, by an ordinary batch that also makes the disk blank, so a crash leaves either the old checkpoint or an empty one. `recover` cannot go on from a blank disk alone.
Outdated data may still be of use to an operator. So it is deleted only if a chain serves, which means that its START has committed, or if a frozen quorum is waiting for this node's copy.
Until then the node drops its part of the snapshot, and waits.

**The log takes back the room that a copy has used.** If a batch finds the disk full, the node drops its part of a snapshot, and writes the same bytes to the same place at each tick.
A voter goes on trying for as long as no chain serves. Until the batch is durable it reports and confirms nothing, so to the protocol this is a stuck disk. A failed sync is never tried again.

If some other write fails for lack of room, the node must exit. On the same terms it then leaves a mark, and the next process deletes the data.

It asks for one chunk of log at a time, and again after twice the time that the last one took. Once it has been behind for 2 s, its heartbeats tell how fast it copies, and the head
keeps writes to half of that until it has joined. Time spent applying a chunk counts as copying.
The head does not do so for a slow node, nor for one that copies too slowly.

### Snapshots (`download.rs`, `storage/outgoing.rs`, `storage/incoming.rs`)

1. The peer *lends* its latest checkpoint: it removes none of those tables until the loan ends. A *catalog* lists them, with the sessions and the position.
2. The receiver saves a list of the tables that it needs, and fetches those that it lacks. Up to 16 chunks are on their way, for as long as that adds under 60 ms to an answer.
3. A table gets its name once it is whole, has the right checksum and is durable. If the checksum is wrong, the lender is asked to check its own file.
4. The receiver writes a manifest, and renames it. It then fetches the log that followed, as many chunks at a time. The lender keeps that log, and so does every other peer, up to `log_pin_bytes`.

A table's name stands for its bytes, so one rule covers every interruption: **the receiver keeps each table that the latest catalog names,** even one of its own state.

| What happened | What is copied again |
|---|---|
| The receiver restarted, or was cut off | The tables that were not whole yet. |
| The loan ended: the lender restarted, lost half of its free space, or was not asked for ten minutes | Also what the lender has merged since. |
| The log after the snapshot is gone | The same, as a second snapshot. |
| The lender is silent or slow for 3 s, and a quarter of a second for each GiB copied, up to ten minutes | Nearly everything, since each node merges into tables of its own. |

### Backups (`backup.rs`, `protocol/backup.rs`)

A disk cannot show that it is complete, and a peer's `committed_index` may come from a node that was cut off or frozen. So a backup begins with a
clock-free read. Its index covers every write acknowledged before then, by the same argument as for any read. The backup then borrows a snapshot
of the same lineage that reaches that index, for which the lender makes a checkpoint if need be. It talks over connections of its own, on which nodes answer nothing else.

Each member *scrubs* its tables, its manifest and the log since its checkpoint, past the page cache. If that finds damage, or a read for a peer or a backup does, the node reports `damage_found` and serves on. It sets its data aside once all five are in the chain and some other node has found none.
So damaged nodes are rebuilt one at a time, and a copy that meets damage begins again from another node. If all five are damaged, at most the first to notice sets its data aside, and no copy can finish: restore a backup.
A node that meets damage in any other read sets its data aside at once. So does one that a peer is copying from when no chain has served for three seconds. Nothing is lost while one replica is intact, but if three disks are then blank, the cluster waits for `chainkv recover`.
