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
