# STORE-7 and protocol-6: a tail whose disk was slow only for reads was never dropped

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

With the tail's reads taking 1 s, or hanging, every read of a cold key failed through every node. The tail reported `slow:no`.

## Cause

Only syncs and the lookups for writes were timed. Clients' lookups cannot be compared, since only the tail makes them and their sizes vary.

## Fix

A node with a lookup that is 250 ms old says so in its heartbeats. All nodes then time single reads at random places in their `state` files, and the usual rule applies:
one that is far slower than most declares a slow disk. The limit grows with the node's own lookups, behind which such a read may wait. It goes on timing reads while it is out.

## Test

`slow_reads::*` in `chainkv/fuzz/tests/schedules`: the tail is dropped within 5 s and stays out, and five equally slow disks keep their chain. The simulator has no fault that slows one node's reads, so there is no patch in the zoo.

## Cost

Up to 32 reads of 512 bytes a second on each node, while any node's lookup is late. Reads that take under four times `slow_ms` are let pass. Heartbeats have two more fields, in protocol 7.

**Review.** On real processes, a tail with reads of 300 ms was dropped after 2.4 s. With such reads on all five, the chain stayed.
