# review-440: during a rebuild, one past burst of short commands stopped all writes

## How it showed
Found by the reviewer of review-301, whose fix caused it. A node was being rebuilt over 100 Mbit/s. After one pipeline of 5,000 `SET NX` on long values,
sixteen other clients got under one write a second for 20 s, and `UNKNOWN` for the rest.

## Cause
The head divided the rate that it allows by the snapshot's ratio of repeated bytes to log, here about 1,500. That ratio belongs to old log, and the new writes cost the snapshot only their own size.

## Fix
The head divides by eight at most (`protocol/pace.rs`). So writes keep a sixteenth of the rate at which the node copies, whatever came before.

Two other remedies were considered, and not tried. To apply the ratio only while the snapshot loses ground would not help, since it does lose ground while it goes through the burst.
To charge each key as a long value would starve `INCR` and `TRANSFER` instead. An exact charge needs the lengths of the values that an entry names, which the head does not know when it logs it.

## Test
`short_commands_that_once_named_long_values_do_not_starve_later_writes` in `chainkv/fuzz/tests/schedules/narrow_links.rs` fails without the fix.

## Cost
[review-301](review-301-short-commands-name-long-values.md) is open again for ratios over sixteen, and its first test is expected to fail. One node that stays out under such a load is the lesser harm.
In the first case every write now succeeds, and the node rejoins as soon. But the sixteen clients still fall from 200 writes a second to 77, for 20 s.

**Review.** The original case had no error. But when the same 2 MB/s came from 100 clients that wrote 60 KB each, about 240 writes got `UNKNOWN` or `UNAVAILABLE` over 20 s, twice of twice (review-470). bba2e3ed had no error, and rejoined as soon.
The test that is now expected to fail has the load, limits and assertions that it had, and accepts only "it is still out". With the bound removed, its rebuild ends again and the new test above fails. With a bound of one, the test of longer values fails.
