# review-20: colliding transfer IDs from before the upgrade stalled the nodes, and later ones never expired

Found by a review of the fixes that followed the audit.

## How it showed
This is the rest of operator-15. After 16,000 colliding IDs under 3b9bb35 and an upgrade, 8,000 more made another client wait 5.5 s. And by reading, an ID that found its bucket full was kept for good.

## Cause
Every transfer still copied and decoded its whole bucket, however large format 1 had made it. Nothing ever looked at a record with its own key again, except a retry.

## Fix
The first transfer to meet an overfilled bucket rewrites it under the same key, sorted and with a table of offsets. Later ones search it in place. That begins at a log entry, and writes only a key
that the command names, so replicas and snapshots agree. Splitting the bucket at the upgrade would not do: replicas upgrade at different checkpoints, and a snapshot may mix their keys.

A record with its own key now counts as missing once it has expired. So no command can tell whether it has been deleted, and each replica's checkpoints sweep such records out by themselves.

## Test
In `chainkv/fuzz/tests/hostile/transfer_ids.rs`: `a_bucket_that_format_1_overfilled_does_not_slow_each_transfer_down`, and `colliding_ids_last_as_long_as_promised_and_then_give_their_room_back`,
which moves the count of IDs to the edge of 100 million on five nodes. It checks ordinary buckets, sorted ones and own keys on both sides of that edge.

## Cost
Four bytes for each record of an overfilled bucket. After 100 million IDs, a checkpoint with transfers makes one more lookup and a short scan.
Transfers that the old program logged after its last checkpoint are replayed once at its speed.

**Review.** The expiry, the sweep and the sorted buckets were read for a way to forget an ID early. None was found.
On real processes, a build that kept only 200 IDs, in 32 buckets of three, never forgot one at the very edge of its time, through kills, wipes, recoveries and full disks.
After 2,000 colliding IDs under 3b9bb35, an upgrade, 1,000 more and rebuilds, each had paid once.
