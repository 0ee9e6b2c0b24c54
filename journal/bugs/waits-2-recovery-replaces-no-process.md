# A hung process undid a recovery, though a witness still ran

- **Found by:** the outside check of the store's fixed waits. [The fix of KS-12](KS-12-members-of-a-chain-that-never-starts.md) brought it.
- **How it showed:** a recovery took a spare for a hung node. Of its other members, one was lost, one was put back to an image, and one had missed the START. The hung process resumed, and the old lineage served.
- **Cause:** that fix left the witness "just as a restart would", which was not safe: see [waits-1](waits-1-hung-voter-completes-five.md).
- **Fix and cost:** those of waits-1.
- **Test:** `a_process_that_a_recovery_replaced_does_not_make_up_all_five`.

## Why it is safe
A recovery names a place wherever it used to name a process, in the same epoch. Two live processes have two places. So five are refused whenever they were before KS-12.

| Attack | Result |
|---|---|
| The hung process is one of three voters | Each process in the recovery gave up its vote, so all three were hidden from the operator. The manual says that those may go on. Judging them by places would bring KS-12 back. |
| The witness restarts | It synced the place before it confirmed. |
| The recovery never starts, and one of the three that serve restarts before the others rejoin | The five wait for an order. They cannot tell that it never started. |
