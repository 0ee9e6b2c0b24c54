# review-311: a restarted node answered nothing while it replayed read transactions

Found by a tester of the store's clients.

## How it showed
After 90,000 transactions that each read fifteen values of 64 KiB, a restarted node took 14 s to answer `PING`, at every restart.

## Cause
Only an entry's own size counted towards the next checkpoint. These weigh 150 bytes and read a megabyte, so none was made, and a restart executed them all in one handler.

## Fix
An entry counts as at least a 32nd of what it has read, and a refused read as its 4 MiB. By default a checkpoint so begins after 1 GiB of reads. A handler already stops
applying at twice a checkpoint's worth, so that is bounded too, even for a log that an older version wrote. The count follows from the replies, so all members still checkpoint at the same entry.

## Test
`transactions_that_read_much_bring_a_checkpoint_although_they_are_short` in `chainkv/fuzz/tests/hostile/long_values.rs` failed without the fix. Simulated time does not pass in a handler, so the zoo has no patch.

## Cost
One checkpoint for each GiB that transactions and logged reads return, and one more pass over each entry's replies.

**Review.** Logs of 3b9bb35 and of bba2e3ed, with 500 transactions and pipelines that read around both limits, were replayed from checkpoints that differed between the nodes.
In six upgrades, each of the two to five replicas that could be made the tail had the old values, and gave retried transfers their first answers. The length of a restart was not measured. No existing test changed.
