# Every ID is kept for good

## The problem
An ID expired after 100 million newer ones, which is 69 minutes at 24,000 transfers a second. A later retry [paid twice](bugs/store-17-late-retry-pays-twice.md).
IDs were also the store's largest cost. They were hashed into 16 million buckets, so each transfer read and rewrote a random value of about 400 bytes.

A store that must never pay twice has to know, for any ID, whether it has been used. It can keep something of each, or refuse IDs that it can no longer judge.

## Options
The figures come from the engine's `ids` example, with 1,000,000 accounts and 8,000,000 transfers, of which the second half is counted. Sizes are a 64th of the defaults, so that stands for 256 to 512 million IDs and a cache of 128 MiB.
They are counts of system calls and their bytes, from one run each; the example is deterministic. Without IDs a transfer writes 1,360 bytes, and that is taken off. [A patch](ids-for-good.trials.patch) adds the rejected designs to the example.

| Design | Bytes written for an ID | Reads for an ID | Reads for a cold `GET` | Bytes kept for an ID | A late retry gets |
|---|--:|--:|--:|--:|---|
| Buckets that expire, as before | 5,361 | 1.04 | 1.00 | None for good | Paid again |
| Keep a 16-byte hash, and expire the answer | 731, and the answers | 1.80, and the answers | 1.03 | 35 | An error |
| Files of IDs, with their fingerprints in memory | Not built | | | 4 of memory | |
| Own order, in the one tree; IDs begin with the time | 606 | 0.000 | 1.05 | 81 | The first answer |
| The same; random IDs | 1,722 | 2.41 | 1.00 | 79 | The first answer |
| **Own order and own levels; IDs begin with the time** | **185** | **0.000** | **1.01** | 79 | The first answer |
| **The same; random IDs** | **1,584** | **2.53** | **1.00** | 79 | The first answer |

- **The hash** is the smallest, but it makes every ID a random one. It needs a second store for recent answers, which the figures leave out, and a sweep. To spare UUIDv7s their hash, it must parse them and trust their clocks. And a client that hears "used, answer unknown" still has to find out whether it paid.
- **Fingerprints in memory** need no read, but without expiry they grow by 8 GB a day. With expiry they are the old bug.
- **Own order** needs no expiry, sweep, count or bucket. `transfer_ids.rs` went from 348 lines to under 80, and old logs keep theirs in `expiring_ids.rs`.

Own order alone took timed IDs from 5,361 bytes to 606. Their own levels took them to 185.

## Why IDs have their own levels
Levels are sized from the last one. Once IDs outweigh the accounts, accounts lie in upper levels, where a lookup needs their filters in the cache, and merges of accounts rewrite the IDs between their tables.
So a merge of the fresh runs now deals their entries to two stacks of levels. A checkpoint is still one table and one sync. The manifest's layout is unchanged, since a level's first key shows its stack, and no earlier format has a key in that range.
IDs that come in order stay in a single level. Each is written in its checkpoint and in one merge, and a little more for the last table, which the next merge overlaps.

A cold `GET` of an account costs no more beside 4,000,000 timed IDs. In three runs each, one core made 115,000, 112,000 and 105,000 a second without IDs, and 111,000, 110,000 and 105,000 with them.
Those are by the thread's CPU time, with files in memory, on a busy machine. By the wall clock, single runs differed by a third either way, which is easy to take for a cost of IDs.

## What it costs
- The disk grows by 79 bytes a transfer, or 164 GB a day at 24,000 a second. A transaction's reply is kept whole, up to 64 KiB.
- **Random IDs miss the goal** of 0.05 reads and 300 bytes. They write under a third of what buckets did, but read more once their filters and indexes outgrow the cache. No design with bounded memory can tell that a random ID is new without a read.
- A store with IDs from format 4 or earlier looks each new ID up in its old bucket too, for good. That is up to one read. Each replica could move those records to their own keys by itself, since today's commands cannot tell; that is not built.
- With terabytes of IDs, tables are larger than a merge of fresh runs, so the last is rewritten several times. By arithmetic that is about 400 bytes an ID at 12 TB.

## Old logs
Replicas replay from different checkpoints, so the new rule begins at two new commands, and the old three keep their meaning. The new ones read the old records and add none, so the old count stands still and nothing more expires.
A record with its own key that had expired before the upgrade still counts as missing, because some replicas had deleted it.

A transaction's ID covers a hash of its encoded commands, and a `TRANSFER` inside it now has another tag. So a repeat from before the upgrade would have got `ERR`, where it should get its answer. It is encoded again with the old tag before it is compared.
