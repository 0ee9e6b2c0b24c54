# Ordinary names in the driver and the farm

**Problem.** The driver, the local hunt and the farm named their parts by metaphor: a worker had a
courier and hands, and the database took turns. One word could also mean several things: `Sighting`
was both a stored finding and a probe hit. A reader had to learn each from its code.

**Choice.** 90e5747 renames them by script. Most names are the obvious ones. Two were not:

- A worker's `Piece` became a `LeaseUpdate`, and not a "result batch", because it holds a `Batch`.
- `Oracle` stays, since delta debugging uses that word for what says whether a candidate fails.

**Stored names.** There were two options: rename the stored keys and migrate, or keep them. A
migration would put users' results at risk only to change names that no user reads. So a state
directory keeps its table names and JSON keys, through `#[serde(rename)]`. The farm's tables were
renamed, since its layout had changed anyway. An older farm database is refused and left unchanged.

**What went wrong.** We took the rename to be free of behaviour because it compiled. It was not: it
changed a key in the worker's spool file, and a fault test that reads that file failed. The key is
restored. Trying a state directory of 355af21 by hand also showed that `explain` failed on an old
build, which refused a plan field that one of the experiments sets. That experiment is now skipped.

**The dashboard's cookie** was the token's hash, which is also what the database stored, so a dump
opened the dashboard. Random session IDs would need a table, and a write at each sign-in. Instead,
the database now stores a second hash, of the cookie's value (c65095b). The cost is that signing out
does not invalidate a stolen cookie; only revoking the token does.
