# STORE-15: other clients' scans made a live cursor invalid

Found by the audit of 3b9bb35, in its check of the store.

## How it showed
Another client began 1,100 scans. The first client's next page then got "invalid cursor" from the very process that had given it.

## Cause
A node kept 1,024 cursors for all its clients, and dropped the oldest.

## Fix
An open connection always keeps its latest cursors. The rest share 8 MiB, since a pool or `redis-cli` may ask for each page on another connection, and used ones go first.
The limit is in the table of limits, and in the error.

## Test
`a_cursor_outlives_other_clients_scans` in `chainkv/fuzz/tests/schedules/scans.rs`, and a flood of 400,000 cursors in `chainkv/core/src/gateway/cursors.rs`.

## Cost
Up to 8 MiB, or 1,024 long keys as before, and for each connection that scans 4 KiB or one key.

**Review.** Read for a way to lose an open connection's cursor or to use unbounded memory. None was found.
On real processes, with keys of up to 60,000 bytes, cursors of open and closed connections outlived up to 2,000 other scans.
