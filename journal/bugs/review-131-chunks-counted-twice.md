# review-131: a returning node that was slow to apply entries never caught up

Found by a review of the fixes that followed the audit.

## How it showed
On real processes under load, a node with smaller checkpoints than the others' returned after some seconds. It was not reported as slow, and was 32,000 entries behind after 90 s.

## Cause
The fix of STORE-10 keeps writes to half of the rate at which such a node copies. The node asks for a chunk as soon as the last is durable, and drops it if applying that one has used up its room.
A dropped chunk counted towards the rate, and so did its repeat. Half of that rate was just what the node could take, so it never gained.

## Fix
Only a chunk that is taken counts.

## Test
`a_node_that_is_slower_to_apply_than_to_fetch_comes_back` in `chainkv/fuzz/tests/schedules/narrow_links.rs`, which failed without the fix. In the case that first showed the bug, the node now rejoined in 33 s.

## Cost
While such a node catches up, writes are slowed as the documents say, which is twice as much as before.
