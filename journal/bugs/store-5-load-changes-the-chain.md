# STORE-5, protocol-9: load that filled a link changed the chain, and nearly stopped writes

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

With no fault, twenty clients that wrote 1 MB at a time over 100 Mbit/s changed the chain 3 to 6 times in 20 s, and about 30 writes succeeded of a possible 240.
At 48 Mbit/s, 2 to 5% of the writes were confirmed, and none for up to 31 s.

## Cause

Heartbeats and acknowledgements waited behind up to 64 MiB of entries. Every timer took a queued message for a lost one, and queued it again: members their whole window,
gateways their requests, the tail its answers. The window counted entries, so the head logged far more than could commit in time. And several long entries shared one message,
which each member had to receive whole before it passed any on.

## Fix

[The protocol](../../docs/chainkv/protocol.md#full-links-linksrs-protocolpacers) has the rules. The host lets short messages overtake the others, which it sends in slices of up to 32 KiB, and tells the node
how much is waiting. Nothing long is repeated while it is on its way. The windows of the head and of each gateway hold a second's worth of bytes, and messages are merged less.

At 10 and 20 Mbit/s the chain still changed, in 3 of 4 runs. The machine's TCP was BBR, and four gateways that shared the head's short queue lost so much that they seemed silent.
So links between nodes now use Reno in place of BBR.

The audit proposed a second connection for heartbeats. A node whose data connection is stuck would then no longer be silent, so they stay on the one.
Safety is not involved: every rule only delays or reorders messages, or leaves a repeat out.

## Test

`narrow_links::writes_that_fill_the_links_*`, `a_gateway_sends_*`, `long_replies_*` and `a_long_write_is_repeated_*` in `chainkv/fuzz`, whose links now have a bandwidth, and
`an_expedited_message_overtakes_*` and `a_link_backs_off_*` in `reprise/host`. On real processes the chain did not change, and 232 writes of a possible 240 succeeded at 100 Mbit/s, and 251 in 40 s at 48 Mbit/s.
It also stayed in five runs at 10 and 20 Mbit/s. There, writes of 1 MB take most of their time limit just to cross five links: 11 succeeded in 20 s at 20 Mbit/s, and 1 at 10.

The audit's check passed with no writes at all, and let its writers rest while a dropped node rejoined. The copy in `tests/audit/store` demands a third of the links' capacity,
and a chain of all five under load.

## Cost

Heartbeats have a new field, and the host's framing has slices. A long entry that is really lost is resent after up to a second, where it was half of one.
While a link is full, it must be 250 ms slower than before to count as slow. Where a commit takes over a second, only 1 MiB and one more entry are under way at a time.
Reno is slower than BBR on a long link that loses packets.
The simulator's links still have no bandwidth, so no plan in `zoo/` shows this bug.

**Review.** With TLS and full links, 230 long writes were read back intact, across a restart. Oversized, nested, empty and random slices from a peer stopped no write, and cost at most 200 MB.
Killing each member under full load stopped writes for under 3 s in 45 schedules. But [the narrowest networks](review-links-72-thin-networks.md) still changed the chain, and [a node with narrow links stayed in it](review-links-71-narrow-node-stays.md).
