# chain-4: the tail drops the reads that it has no room for (also chain-5 and clients-11)

Found by the outside check of the protocol, at 38dd6d1f.

## How it showed
Beside twenty scanners, a third of counts got `UNAVAILABLE`. Large reads through three nodes stalled short ones through all.

## Cause
Beyond its limits the tail dropped reads in silence. The gateway tried again after `retry_ms`, with no place kept, and held a lane meanwhile.

## Fix
`protocol/dear_reads.rs` queues authorised reads, each kind by itself. The queue belongs to the membership, so nothing is served in another epoch than the one that authorised it. One count answers all that waited when it began. Only long answers wait for the next tick. Gateways give `SCAN` and `DBSIZE` lanes of their own.

## Test
`many_counts_and_scans_wait_for_no_retry_and_hold_up_no_other_read`, `long_reads_through_three_nodes_hold_up_no_short_read_through_a_fourth`.

## Cost, and what is left
A long answer that must wait is computed twice. A gateway has seven sets of lanes, and not four.
