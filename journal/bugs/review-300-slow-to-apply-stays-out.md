# review-300: a node that was slow to apply stayed out for good

## How it showed
Found by a tester of the store's core. With `chunk_bytes` at 8 MiB, a node with small checkpoints and a small cache was down for 3 s under load.
After 90 s it was 10,000 entries behind and losing ground. It was not reported as slow, and writes were not slowed for it.

## Cause
Its rate was measured when a chunk arrived, and lapsed 4 s later. It asks for nothing while it applies a chunk, so it mostly reported no rate.
And a chunk that reached the end of the source's log ended the measurement, though the node had yet to apply it.

## Fix
The rate stands while the node has no room for more, for up to a minute (`catch_up/rate.rs`). The end of the log ends a measurement only if the node has had room since it last got there.

## Test
`a_node_that_is_slow_to_apply_long_chunks_comes_back` in `chainkv/fuzz/tests/schedules/narrow_links.rs` fails without the fix, and also with only its first half.
The tester's case on real processes rejoined in 41 to 81 s, three times of three, on a busy machine. With only the first half it was still out after 90 s, twice of twice.

## Cost
Writes are slowed for such a node, as the documents promise: in those runs from about 130 a second to as few as 15.
A node whose disk hangs while it catches up keeps them at half of its last rate until it is found slow, and for about a minute at most.

**Review.** The original case rejoined in 89 s on a very busy machine. All 13,731 writes succeeded, and the slowest took 1.6 s. A disk that hangs during the copy was not tried. No existing test changed.
