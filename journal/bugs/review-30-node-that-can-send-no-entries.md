# review-30: writes stopped for as long as one node's entries were lost

Found by a review of the fixes that followed the audit.

## How it showed

With one member's `append` and `fetched` messages lost, and its heartbeats arriving, no write succeeded until the fault ended.

## Cause

A stall named no culprit, so each new chain had the same node. Its log was often the best, so proposers failed to copy it and blamed themselves.
As proposer it took each repeated fetch for progress, and never gave way.

## Fix

Heartbeats say how far a member has logged, synced and committed. A member that stands still while two heartbeats of its neighbour are ahead names that neighbour (`health/gaps.rs`).
So does a proposer that gets no copy from its source. Once the chain stalls or changes, both ends declare a slow link, because leaving out the wrong one would cost a second stall.
The receiver returns once it has copied from another node. The sender stays out until it answers the receiver's empty fetch. A repeated fetch is no progress.

## Test

`lost_entries::*` in `chainkv/fuzz/tests/schedules` loses entries, syncs or acknowledgements at each place in the chain. `availability` now covers entries that are lost on the way out:
see `lossy::writes_go_on_without_a_member_that_can_send_no_entries` and `zoo/node-that-sends-no-entries-is-kept`.

## Cost

A sound neighbour is out for about 2 s, in which the chain has three members. A sender whose empty answers arrive is tried again after each probation, of up to 16 s, and can then stall writes again.
A chain that has never committed gets at least 2 s, whatever `stall_ms` is. Heartbeats have three more fields, in protocol 7.

**Review.** On real processes, the head and then a middle node lost every long packet on the way out. Writes stopped for at most 1.5 s.
