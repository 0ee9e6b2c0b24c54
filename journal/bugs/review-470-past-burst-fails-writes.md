# review-470: during a rebuild, one past burst of short commands can make other writes time out

Open. No data is lost, and no answer is wrong.

## How it showed
Found by the reviewer of review-440. A node was being rebuilt over 100 Mbit/s, while 100 clients each wrote 60 KB every 3 s. After one pipeline of 5,000 `SET NX` on long values,
about 240 of their writes got `UNKNOWN` or `UNAVAILABLE` over 20 s, twice of twice. bba2e3ed had no error, and the node rejoined as soon.

## Cause
The fix of [review-301](review-301-short-commands-name-long-values.md) slows all writes by the snapshot's ratio of repeated bytes to log, which belongs to old log (`protocol/pace.rs`).
They keep a sixteenth of the rate at which the node copies, here 780 KB/s. Once clients have more outstanding than that carries within `request_timeout_ms`, requests time out.

## Fix
None. What was tried:

- A bound of eight on that ratio ([review-440](review-440-past-burst-starves-writes.md)). It is in place, and ended the errors of sixteen clients that write 10 KB, but not these.
- A bound of one, which undoes the fix of review-301. That bug comes back whole, and `a_rebuild_ends_though_short_commands_name_longer_values` fails.

The fix of review-301 stays, since the old bug is the worse one. A rebuild that never ends leaves the store a copy short for as long as the load lasts, while these errors end with the rebuild.
An exact charge needs the lengths of the values that an entry names, which the head does not know when it logs it.

## Test
`short_commands_that_once_named_long_values_make_no_later_write_fail`, in `chainkv/fuzz/tests/schedules/narrow_links.rs`, is expected to fail: 93 of its 160 writes do.
The test before it has the same load after a burst that names short values, and no write fails.

## Cost
No code changed.
