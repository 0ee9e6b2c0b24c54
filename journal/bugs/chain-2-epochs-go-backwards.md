# One old disk outranked four intact replicas

Found by the outside check of the store's core.

## How it showed
Three nodes logged STARTs up to e6, and none committed. Two then got empty disks, and one an earlier disk. All five formed e2 and confirmed a transfer.
After a power cut one node booted from its e6 disk, and the other four cut the transfer off their logs.

## Cause
A quorum of five may lack every promise of an earlier quorum, so its epoch could be below one that has a START. Logs are ranked by epoch.

## Fix
The upper half of the counter is an *era*. A quorum with under three voters is sealed twice more, each time in the next era.
An era begins only once all five have synced a promise in the one before, so the intact replica is at most one era behind a forgotten START.

Rejected by argument: one raise, since voters can outbid an abandoned raise and then be forgotten; a new lineage, which spends an ancestor on each power cut; and a saved commit index, which lags.

The argument does not cover a promise of a later era that a node carries over from an earlier lineage. That has not been tried.

## Cost
Two more rounds of SEAL, each with its syncs, after a restart of three or more nodes. Epochs then print with ten digits or more. No format changed.

## Test
`a_forgotten_start_does_not_outrank_a_later_chain`, in `chainkv/sim/tests/schedules/eras.rs`.
