# review-71: a node with narrow links sets the pace (open)

## How it showed

One node could receive only 10 Mbit/s, and writes fell from 29 to 1.2 MB/s for as long as that lasted. Before [the fix of STORE-5](bug-store-5-load-changes-the-chain.md), it was dropped after 2.4 s.
At 40 Mbit/s it stayed both before and after. At 2 Mbit/s it is still dropped. A link that came to take 100 ms each way under load stayed too, and writes fell to a third.

## Cause

The node used to be dropped because heartbeats waited behind entries. That dropped sound nodes too, whenever load filled the network, which was the worse bug.
Now nothing tells one narrow link from five: either way the first narrow link is full, and those after it carry only what it lets through.

## Fix

None. Blaming the link that is full would bring STORE-5 back. A fix must measure what the other links could carry, by sending them padding. That was not tried.
Until then, stop the node.

## Test

`narrow_links::a_node_with_far_narrower_links_is_dropped`, which is expected to fail.

## Cost

None.
