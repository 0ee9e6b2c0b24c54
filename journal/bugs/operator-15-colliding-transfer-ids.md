# operator-15: chosen transfer IDs stalled all five nodes

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed
24,000 IDs with the same hash made another client wait over 4 s, and changed the chain.

## Cause
They shared one bucket, which had no bound, and which every transfer decoded and rewrote in each replica's handler.

## Fix
A bucket takes 32 records. A further one gets a key of its own, which every transfer also consults. That needs no secret, so existing buckets stay where they are.
It begins with a new command in the log; the old command keeps its old meaning, so replicas that replay from different checkpoints agree.

## Test
`colliding_ids_are_all_remembered_and_no_value_grows_with_their_number` in `chainkv/fuzz/tests/hostile/transfer_ids.rs`. The simulator's clients do not choose IDs, so the zoo has no patch.

## Cost
Disk format 2 and protocol 7. One more key is looked up for each transfer with an ID.

**Review.** A bucket that 3b9bb35 has already overfilled stays that large, and each further ID that is chosen for it is compared with all its records. After 16,000 such IDs and an upgrade,
8,000 more made another client wait 5.5 s. That, and the expiry of records with their own keys, is [review-20](review-20-overfilled-bucket.md).
No ID paid twice in a trial with such a bucket, also after a backup and restore.
