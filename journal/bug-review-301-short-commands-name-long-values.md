# review-301: a rebuild never ended while short commands named long values

## How it showed
Found by a tester of the store's core. Clients sent `SET key new NX` to keys with values of 30 kB. After 90 s an empty node had been sent 7 GB of a store of 86 MiB, and was still copying.

## Cause
A snapshot sends a key again whenever the log names it, so one byte of log cost a thousand of snapshot. The head compared the snapshot's bytes with the log's, and saw no need to slow writes.

## Fix
Each chunk says how much it repeats, and for how much log. The receiver puts that ratio in its heartbeats, and the head divides the rate that it allows by it.
Whether a node is helped at all is still judged by the bytes that it copies.

A first attempt subtracted the excess from the rate. The rate then leapt whenever new keys were sent, and two seconds of free writes undid twenty of slow ones. The ratio depends only on the load, so it is steady.

## Test
`a_rebuild_ends_though_short_commands_name_long_values` in `chainkv/fuzz/tests/schedules/narrow_links.rs` fails without the fix. The tester's case on real processes rejoined in 9 s.

## Cost
Such a load is slowed during a rebuild: elevenfold in that test. Chunks have two more fields and heartbeats one, in protocol 8.

**Review.** The original case rejoined in 19 s. But the ratio of old log is applied to every new write (review-440). During a rebuild over 100 Mbit/s, one past pipeline of 5,000 `SET NX` on long values
left sixteen other clients under one write a second for 20 s, and `UNKNOWN` for the rest, twice of twice. bba2e3ed had no error, and rejoined as soon. No existing test changed.
