# review-312: a long pipeline deadlocked with a healthy node, and was executed eleven times

Found by a tester of the store's clients.

## How it showed
redis-py sent one `INCR` and 25,000 pairs of `SET` and `GET`, with no fault. The call failed after 74 s, and the counter was 11, since the library had retried after each timeout.

## Cause
That library sends a whole pipeline before it reads. At 16 MiB of unread replies the node stopped executing, and then reading, so each end waited for the other.

## Fix
The node reads on from a client that has taken none of its replies for a second. Once memory is short it only counts the further commands, and refuses each in its turn, with an error that says it had no effect.
To close the connection sooner would have the pipeline retried again. A client that does read is slowed as before, and the real host now leaves that to the node.

## Test
Both tests in `chainkv/server/tests/processes/pipelines.rs` failed without the fix. Simulated clients read at once, so the zoo has no patch.

## Cost
A client that never reads can hold up to half of `client_bytes` for 30 s, where it held 1 MiB, and other clients' pipelines are slowed meanwhile.
Over eight such clients at once passed the limit on unread replies, which is [review-360](review-360-unread-replies-cut-clients-off.md).

**Review.** The original case passes. In 324 random pipelines, with transactions and pauses, no reply was out of order and no refused command took effect. But a slow reader was refused ([review-370](review-370-slow-reader-is-refused.md)), which bba2e3ed did not do.
And redis-py still repeated an `INCR`, sometimes with no error: with eight clients at once (review-372, the same as review-360), and when the connection closed before the pipeline's end had arrived (review-373, which the fix of review-360 also ended).
On cff2cb07 none of the three shows: 238 pipelines from up to 30 clients at once each counted once, and a reader of 100 KB/s got every answer. A slow network was not tried. No existing test changed.
