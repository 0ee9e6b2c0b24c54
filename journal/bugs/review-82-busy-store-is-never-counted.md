# review-82: a large, busy store was never counted

Found by a review of the fixes that followed the audit.

## How it showed
After STORE-14's fix, `DBSIZE` got `UNAVAILABLE` whenever a count took longer than the time limit and a checkpoint had been made since the last try. Before that fix it was answered late, but always.

## Cause
The count was kept only with its checkpoint, and making it takes time in proportion to the store.

## Fix
For 64 checkpoints after a `DBSIZE`, a job beside each checkpoint finds how many keys it adds (`storage/count.rs`). The first count is made once, however long it takes, and later ones go on from it.
They look up only the changes that no checkpoint holds yet, which `checkpoint_keys` bounds. Checkpoints never wait for these jobs, and the count is given up if four are outstanding.

## Test
`a_count_that_outlasts_its_client_and_its_checkpoint_serves_later_ones` in `chainkv/fuzz/tests/schedules/scans.rs`. It failed with the mechanism turned off.

## Cost
While a store of over 65,536 keys is being counted, its tail looks up each changed key once more. The first count on each tail may still get `UNAVAILABLE`,
and so may every count on a disk that cannot look up two checkpoints' keys within the time limit.

With real processes under scattered writes, all 31 counts of up to 680,000 keys were exact, and took at most 0.6 s.

**Review.** On real processes, 1,726 counts of over 68,000 keys were exact, while keys came and went and nodes were killed, wiped, cut off and restarted.
