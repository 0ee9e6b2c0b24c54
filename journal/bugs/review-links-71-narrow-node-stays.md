# review-71: a node with narrow links set the pace (fixed, but for one kind of slow link)

Found by a review of the fixes that followed the audit.

## How it showed

One node could receive only 10 Mbit/s, and writes fell from 29 to 1.2 MB/s for as long as that lasted. Before [the fix of STORE-5](store-5-load-changes-the-chain.md), it was dropped after 2.4 s.
A link that came to take 100 ms each way under load stayed too, and writes fell to a third.

## Cause

The node used to be dropped because heartbeats waited behind entries. That dropped sound nodes too, whenever load filled the network.
After that, nothing told one narrow link from five: either way the first narrow link is full, and those after it carry only what it lets through.

## Fix

Once a link between members has been full for a second, all nodes probe their links with padding (`health/capacity.rs`). A node declares a slow link if three others have proved that their links carry eight times
as much, and its own have not. It stays out until they do, or until the others no longer do. On a network that is narrow throughout, a probe ends after a step or two and proves nothing, so STORE-5 stays fixed.
A full link may only have had its share of a machine's capacity, so the rate to beat is all that its sender sent or its receiver received.
On real processes, a node at 10 Mbit/s was dropped within 5 s in 4 episodes of 4, and a link of 100 ms each way under 33 MB/s after 3.9 s.

**Still open:** a link that becomes slow while load keeps it full stays, if its round trip is under 600 ms and the others are not eight times as wide. A queue gives the same round trip, and only emptying it would tell the two apart.
That would stop writes on a sound network, so it was not tried. The link is dropped once the load pauses.

## Test

In `chainkv/fuzz/tests/schedules/narrow_links.rs`: `a_node_with_far_narrower_links_is_dropped`, `two_narrow_nodes_*` and `a_narrow_node_*`. `the_chain_stays_unless_*` guards STORE-5.
`narrow_node` in `tests/audit/store/check` plays it on real processes. `one_end_of_a_link_that_is_no_slower_than_a_queue_*` is expected to fail.

## Cost

Heartbeats have twelve more numbers, and there are two new messages, within protocol 7. While a link is full, each link carries up to about a quarter of a second of padding every 16 s, and at most 43 MB a probe.
While a node is out, its own links are probed every 2 s, and it stays out even if the load ends. A link of over 16 MiB a second is never called narrow.
The simulator's links have no bandwidth, so no hunt runs a probe.

**Review.** Five real nodes on one core kept their chain under twenty writers of 1 MB. A node whose own clients filled its link was dropped: see [review-190](review-links-190-busy-node-passes-for-narrow.md).
No simple way to close the open case was found, and none was tried.
