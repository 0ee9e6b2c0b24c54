# review-190: a sound node was dropped as narrow when its own clients filled its link

Found by a review of the fixes that followed the audit.

## How it showed

With no fault, every node could send 100 Mbit/s, and 150 clients read long values through one of them. With the head as that node, it declared a slow link and was dropped, which breaks S38.
The same run on ed49ed1e kept its chain. With 8 or 40 clients on a middle node or the tail, the chain stayed.

## Cause

The [probes of review-71](review-links-71-narrow-node-stays.md) compare what other links can carry with what a full one does, and only traffic between nodes was counted. TCP had left 0.8 of the head's 12 MB a second for that.

## Fix

A node adds what it sends to its clients to its own outgoing rate, and what it receives from them to its incoming rate. It keeps this to itself, so that its clients cannot excuse a narrow peer.

## Test

`narrow_links::a_node_whose_own_clients_take_most_of_its_bandwidth_stays`, in `chainkv/fuzz/tests/schedules`.

## Cost

If clients reach a node over another network than its peers do, their traffic can hide that its links to those are narrow.
