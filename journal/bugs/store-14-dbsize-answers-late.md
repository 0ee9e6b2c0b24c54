# STORE-14: `DBSIZE` had no time limit

Found by the audit of 3b9bb35, in its check of the store.

## How it showed
With `request_timeout_ms = 500`, counting three million keys took 2.1 to 2.7 s.

## Cause
The tail counted 65,536 keys at a time, and the gateway gave each page a new deadline.

## Fix
`DBSIZE` is one read, with one deadline, of the state at one instant. It no longer visits every key. The engine's tree knows its length, so only two things are read: the store's own keys or the
clients', whichever are fewer, and the keys that have yet to reach the tree. The checkpoint's part of the count is kept, so a retry only looks up the changes since.

A running count, which the audit proposed, would need a lookup before every plain `SET`. Writes would then wait for reads of the disk, which [sorted runs](../sorted-runs.md) exist to avoid.

## Test
In `chainkv/fuzz/tests/schedules/scans.rs`, `a_count_of_many_keys_is_answered_within_the_time_limit`. Another test there compares the count with a model after each of 1,600 writes, and
the engine's tests now check it wherever they read a whole view.

## Cost
A count that takes too long now gets `UNAVAILABLE`, where it used to be answered late. Just after a load of scattered keys, on a machine with five times more work than cores, 2.4 million keys took 2.8 s and
then 0.8 s. With 4.8 to 9.6 million the first try timed out, and the second took under 2 s.

**Review.** A store whose checkpoints came faster than one count was never counted: see [review-82](review-82-busy-store-is-never-counted.md).

The `UNAVAILABLE` of a first count is this fix's cost, and no known issue: the promise is an answer within the time limit, and that reply has no effect and asks for a retry.
review-82's test shows it, and that later counts succeed.
