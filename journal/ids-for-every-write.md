# An ID for every write

## Problem
redis-py and ioredis repeat a command after a broken connection, by default. A `TRANSFER` without an ID then paid twice with no error,
and `INCR` and `MULTI` had no safe form at all. The manual only warned of it.

## Options
| Question | Chosen | Rejected |
|---|---|---|
| A transfer with no ID | Refused, unless its transaction has one | A setting: the default would still be wrong. Refusing bare `INCR` too: Redis's commands keep their meaning. |
| Where a transaction's ID goes | `MULTI ID id`, or `ID id` as its first command | `MULTI ID` alone: libraries send `MULTI` themselves. A command before `MULTI`: a pool or a retry may part the two. |
| The log | One command that holds the others | A header before bare commands: every count of commands and replies would need an exception. |
| The record | That of transfers, with any whole reply, so old records decode as they are. A reply over 64 bytes has its own key | A second table. Long replies in buckets: each neighbour would rewrite them. |
| Its bound | Reads of at most 64 KiB, and each KiB of reply counts as one more ID: at most 102 GB more | No reads: `INCRBY; GET` is too natural. A unit of 256 bytes: long replies at 100 MB/s would expire everyone's IDs in 4 minutes, and not 17. |
| A malformed ID | The transaction begins, and is aborted | Only an error, as Redis gives for `MULTI x`: the pipelined commands would then run with no ID. |

Those sizes and times are computed. The rejected options were not built.

Two traps showed while writing it. A transfer inside a transaction records its own ID after the transaction has read the count and the bucket,
so the transaction reads them again. And the first draft let a transfer repeat its transaction's ID, by dropping it; two such transfers would both have paid, so that is refused.

## The two old leftovers
**A transaction's limit (review-313)** now counts only values. The new command is the marker that this needed; bare commands in old logs still count their encoding.

**Format 1's weak hash (review-310) is a limit.** Such a record holds the ID, the reply and 64 bits of XXH3, and the log entry is long trimmed. Two histories that differ only in
which of two colliding transfers came first leave the same record, and the accounts may since have been overwritten. So no program can tell a true retry from its twin. It can answer both or refuse both,
and to refuse would break every honest retry. The twin moves no money, needs a collision that its own sender computed, and expires with the ID.

## Evidence
- `store::libraries` runs both libraries through kills, pauses of 7 s and planned stops. Balances paid by `TRANSFER` and by transactions were exact, and bare `INCRBY` doubled in both libraries.
  Its control was wrong twice. On one shared connection, about twenty kills doubled no bare increment of ioredis. Then calls that had failed hid the doubled ones in the total, so callers now notice a doubling as it happens.
- The default hunt found `long-reply-forgets-id` in 4.8 core-seconds, in one try. Simulated transactions with IDs are behind a new setting, and draw after all other draws, so old plans choose the same commands.
  Their transfers are longer by an ID, though, which moved one test that depended on the logs' sizes.
