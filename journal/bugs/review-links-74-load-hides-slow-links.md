# review-74: under load, a slow link kept the chain changing

Found by a review of the fixes that followed the audit.

## How it showed

Clients wrote 40 MB/s, and one link took 400 ms each way. The chain changed eight times in 15 s. Two nodes with slow links were dropped only after 10 s.

## Cause

A link counted as quick while load filled any link at either end. So the far node was not slow, and the head proposed a chain to take it back.
But the proposer waited only as long as quick links need. The far node answered too late, was left out, and was invited again a second later.

## Fix

Load can only lengthen a round trip. So a link is taken to be as slow as it was before the load, unless it has been quicker since, and only so much is put down to queues (`health/peers.rs`).
A proposer also waits for the time that is.

## Test

In `chainkv/fuzz/tests/schedules/narrow_links.rs`: `one_end_of_a_slow_link_is_dropped_under_full_load`, `load_does_not_hide_*` and `the_head_waits_for_*`.
In the cases above, the chain changed once, and the two nodes were dropped after 5.4 s.

## Cost

On full links a chain change can take one more round trip. A link that becomes slow under unbroken load still stays, if its round trip is under 600 ms: see [review-71](review-links-71-narrow-node-stays.md).

**Review.** Under full load, seven links in turn were given delays of 350 to 800 ms. A node was dropped within 5 s in all 21 cases. Ten seconds later, four of them had one more chain change in 15 s, and the rest none.
