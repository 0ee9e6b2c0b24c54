# review-301: a rebuild never ended while short commands named long values (fixed, but for the longest)

## How it showed
Found by a tester of the store's core. Clients sent `SET key new NX` to keys with values of 30 kB. After 90 s an empty node had been sent 7 GB of a store of 86 MiB, and was still copying.

## Cause
A snapshot sends a key again whenever the log names it, so one byte of log cost a thousand of snapshot. The head compared the snapshot's bytes with the log's, and saw no need to slow writes.

## Fix
Each chunk says how much it repeats, and for how much log. The receiver puts that ratio in its heartbeats, and the head divides the rate that it allows by it.
Whether a node is helped at all is still judged by the bytes that it copies.

A first attempt subtracted the excess from the rate. The rate then leapt whenever new keys were sent, and two seconds of free writes undid twenty of slow ones. The ratio depends only on the load, so it is steady.

That starved other writes ([review-440](review-440-past-burst-starves-writes.md)), so the head now divides by eight at most. **The bug is open again** for a load that has over sixteen times its size sent again, as the tester's case does.

## Test
`a_rebuild_ends_though_short_commands_name_longer_values` in `chainkv/fuzz/tests/schedules/narrow_links.rs` fails without the fix. `a_rebuild_ends_though_short_commands_name_long_values` passed until the ratio was bounded, and is now expected to fail.

## Cost
Writes are slowed up to eight times further during a rebuild under such a load. Chunks have two more fields and heartbeats one, in protocol 8.

**Review.** The original case rejoined in 19 s. But the ratio of old log was applied to every new write (review-440, since fixed). During a rebuild over 100 Mbit/s, one past pipeline of 5,000 `SET NX` on long values
left sixteen other clients under one write a second for 20 s, and `UNKNOWN` for the rest, twice of twice. bba2e3ed had no error, and rejoined as soon. No existing test changed.
