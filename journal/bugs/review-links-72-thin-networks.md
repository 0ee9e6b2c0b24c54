# review-72: load changed the chain on the narrowest networks

Found by a review of the fixes that followed the audit.

## How it showed

With no fault, twenty clients wrote 65 kB at a time over 5 Mbit/s. In three runs of 20 s the chain changed 3 to 5 times. A first fix made slices shorter, but at 1 Mbit/s 7 to 9 chains were still proposed in 12 s.

## Cause

- The kernel was told to hold 4 KiB unsent, but held over 40 KB: it adds each write to its last unsent buffer without looking at that limit. Four gateways share the head's link, so a heartbeat waited 1.6 s behind that.
- The link's queue held about seven packets. Four senders lost a fifth of theirs, and one could pause for seconds while TCP's timeouts doubled.
- An entry of 1 MB needs 8 s for each link, which passed for a stall.

## Fix

The host marks the end of each write (`MSG_EOR`), lets slices grow more slowly, and asks TCP not to double its timeouts while few packets are in flight.

Losses remain, so the protocol allows for them, but only where no link has lately carried 1.5 MB a second and load fills one. A peer may then be 4 s later than otherwise, provided that another node still hears it on time.
A dead node has no such witness, and one narrow node on a fast network gets no allowance. Data that is crossing such a link counts as progress, for a chain and for a proposer.

The allowance alone, at 2 s, did not keep the chain at 1 Mbit/s. With `MSG_EOR` too, it stayed in 4 runs of 6. With all of this it stayed in 24 of 24, at 1, 2 and 10 Mbit/s, with writes of 65 kB and 1 MB.

## Test

In `chainkv/fuzz/tests/schedules/narrow_links.rs`: `a_link_that_pauses_*`, `an_entry_that_takes_seconds_*` and `a_full_thin_network_does_not_hide_a_dead_node`.
`the_kernel_keeps_to_that_limit_*` in `reprise/host/src/os/peers/outbound.rs` guards `MSG_EOR`, and `thin_network` in `tests/audit/store/check` plays it all on real processes.

## Cost

Heartbeats have one more byte. On a thin network that is full, a dead node is noticed after up to 2.5 s, and a link that is cut one way after about 3 s, or 5 s below 4 Mbit/s. A long backlog takes more system calls.
Over links of 20 ms, writes of 1 MB fell from 8.4 and 9.0 to 6.4 and 7.3 MB/s, on an overloaded machine and with the probes of review-71. On loopback there was no clear change.
Nearly all long writes still time out at 1 Mbit/s under such load, as the documents allow.

**Review.** Sixteen kinds of cut and crash were timed on full links of 1 to 16 Mbit/s. Some stopped writes for too long: see [review-191](review-links-191-cut-link-on-a-thin-network.md).
