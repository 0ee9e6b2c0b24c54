# STORE-5, protocol-9: load that filled a link changed the chain, and nearly stopped writes

## How it showed

With no fault, twenty clients that wrote 1 MB at a time over 100 Mbit/s changed the chain 3 to 6 times in 20 s, and about 30 writes succeeded of a possible 240.
At 48 Mbit/s, 2 to 5% of the writes were confirmed, and none for up to 31 s.

## Cause

Heartbeats and acknowledgements waited behind up to 64 MiB of entries. Every timer took a queued message for a lost one, and queued it again: members their whole window,
gateways their requests, the tail its answers. The window counted entries, so the head logged far more than could commit in time. And several long entries shared one message,
which each member had to receive whole before it passed any on.

## Fix

[The protocol](../docs/chainkv/protocol.md#full-links-linksrs-protocolpacers) has the rules. The host lets short messages overtake the others, which it sends in slices of 32 KiB, and tells the node
how much is waiting. Nothing long is repeated while it is on its way. The window holds a second's worth of bytes, and messages are merged less.

The audit proposed a second connection for heartbeats. A node whose data connection is stuck would then no longer be silent, so they stay on the one.
Safety is not involved: every rule only delays or reorders messages, or leaves a repeat out.

## Test

`narrow_links::writes_that_fill_the_links_*`, `long_replies_*` and `a_long_write_is_repeated_*` in `chainkv/fuzz`, whose links now have a bandwidth, and
`an_urgent_message_overtakes_*` in `reprise/host`. On real processes the chain did not change, and 188 writes of a possible 240 succeeded at 100 Mbit/s, and 237 of 240 at 48 Mbit/s.

The audit's check passed with no writes at all, and let its writers rest while a dropped node rejoined. The copy in `tests/audit/store` demands a third of the links' capacity,
and a chain of all five under load.

## Cost

Heartbeats have a new field, and the host's framing has slices. A long entry that is really lost is resent after up to a second, where it was half of one.
While a link is full, it must be 250 ms slower than before to count as slow. Where a commit takes over a second, only 1 MiB and one more entry are under way at a time.
The simulator's links still have no bandwidth, so no plan in `zoo/` shows this bug.
