# Transfers that can be retried

**The problem.** A client that hears `UNKNOWN` cannot tell whether its transfer ran. The gateway's sessions make the
gateway's own retries safe, but a client's retry is a new command. The usual Redis idiom, `MULTI; SET txn NX; TRANSFER; EXEC`,
pays twice, because a failed `SET` does not stop a transaction. So `TRANSFER` takes an `ID` (`2132ed1`).

**Where the IDs live.** At 24,000 transfers a second, an hour of IDs is 86 million, so they cannot be kept in memory or in
the checkpoint's summary. They are keys under a reserved prefix. Checkpoints, snapshots, backups and the lookups ahead of a
write then cover them with no new code.

**How they expire.** These options were weighed, and only the last was built.

| Option | Engine operations for each transfer | Why not |
|---|---|---|
| Keep them for ever | 1 read, 1 write | The disk grows by over 100 GB a day at that rate. |
| One key for each ID, and a queue of IDs to delete | 2 reads, 2 writes, 2 deletions | Three times the work, and the queue's key depends on state, so it cannot be looked up ahead. |
| Generations that are dropped whole | 2 reads, 1 write | The engine has no range deletion. |
| **16 million buckets; a write drops its bucket's old records** | 1 read, 1 write, and a counter that is always in memory | |

Retention is a count, 100 million, and not a time. The store trusts no wall clock for safety, and a clock that jumped
forward would otherwise expire every ID. An outage also uses up no retention, and that is when clients retry. The count is
a constant, since replicas must agree on it and no other setting has to.

A refused transfer records its ID too. Otherwise a delayed first try could pay after the client had been told 0.

**What the checks see.** The model keeps one cell for each ID. Simulated clients repeat transfers that are in doubt, that are
still in flight, and that are old, and sometimes reuse an ID for another amount. Of 200 reference seeds, 85 catch
`refused-transfer-forgets-id`. None catches `transfer-id-evicts-neighbours`, because a seed has too few IDs for two to share a
bucket and the first then to be repeated; its plan makes 40,000 transfers. No simulated run reaches expiry, so a unit test covers that.

## SCAN and DBSIZE

Redis clients parse a cursor as a 64-bit number, and a key does not fit in one. The gateway therefore keeps a table of cursors.
The price is that a scan must stay on one node.

A running count of keys would need a lookup for every plain `SET`, which [sorted runs](sorted-runs.md) exist to avoid. So
`DBSIZE` counted page by page, at about 1.3 million keys a second, until [STORE-14](bugs/store-14-dbsize-answers-late.md). The metric is a cheap upper estimate.

## Backups

A plain copy of a directory was not enough. A log that a failed copy has cut short looks like a write that a crash interrupted, and
a node would boot from it without complaint. `chainkv backup` adds a manifest of checksums, and `restore` insists on it.

## A planned stop

A stopping node reports itself as the health module reports a slow one, so the same code leaves it out of the next chain. It
stays in the quorum, so nobody waits for its lease. The first simulated rolling restart still failed three reads: a new tail refused
`READMODE LEASE` until its first lease renewal had ended. Such reads now wait for that.
