# STORE-10: under heavy writes, a returning node stayed out

## How it showed

With clients writing about 30 MB/s, a node that copied 40 MB/s needed 10 to 31 s to rejoin, and once was still out after 60 s.

## Cause

A node joins only once it has caught up, and nothing slowed the clients for it.

## Fix

A node that has been behind for 2 s tells in its heartbeats how fast it copies (`catch_up/rate.rs`). The head keeps writes to half of that (`pace.rs`), until the node has had time to join.
One bad node must not set the pace, so the head does not do so for a node that is slow, nor go below a tenth of the earlier rate or 512 KiB a second.

## Test

`narrow_links::a_node_that_copies_no_faster_than_clients_write_comes_back`, and `writes_do_not_wait_for_a_node_that_copies_far_too_slowly` for the limit.
In `flooded_rebuild` of `tests/audit/store/check`, a node rejoined in 6 s under 95 MB/s.

## Cost

Heartbeats have a new field. Writes are slower while a node catches up, and may wait a tick for their turn. A node that copies under a fifth as fast as clients write,
or under 1 MiB a second, gets no help.
