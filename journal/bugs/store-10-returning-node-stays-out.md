# STORE-10: under heavy writes, a returning node stayed out

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

With clients writing about 30 MB/s, a node that copied 40 MB/s needed 10 to 31 s to rejoin, and once was still out after 60 s.

## Cause

A node joins only once it has caught up, and nothing slowed the clients for it.

## Fix

A node that has been behind for 2 s tells in its heartbeats how fast it copies (`catch_up/rate.rs`). The head keeps writes to half of that (`pace.rs`), until the node has had time to join.
One bad node must not set the pace, so the head does not do so for a node that is far slower than the others. [review-73](review-links-73-slow-copier-stays-out.md) has the rule.

## Test

`narrow_links::a_node_that_copies_no_faster_than_clients_write_comes_back`, and `writes_do_not_wait_for_a_node_that_copies_far_too_slowly` for the limit.
In `flooded_rebuild` of `tests/audit/store/check`, a node rejoined in 6 s under 95 MB/s.

## Cost

Heartbeats have a new field. Writes are slower while a node catches up, and may wait a tick for their turn.

**Review.** Two faults were found and fixed. The limit of a tenth also applied to a sound node, which has one chunk in flight where clients have many writes
(`a_sound_node_gains_however_much_faster_*`). And load that began during a rebuild had no earlier rate, so a narrow link cut it from 12 MB/s to 1 (`load_that_begins_during_a_rebuild_*`).
Writes now run freely for a second first. On real processes a node rejoined under full load with syncs of 60 ms (27 s), links of 20 ms (5 s) and links of 5 Mbit/s (29 s).
