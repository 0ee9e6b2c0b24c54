# operator-23: a spare with the tail's number ended the lease wait

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

The tail was cut off, and a spare with its number and an empty directory started. A write was acknowledged in half a second, and the old tail then answered with the old value.

## Cause

Any report from the tail's node *number* was taken to mean that the tail had been sealed or had restarted.

## Fix

Only a report or a heartbeat with the tail's own boot ID ends the wait. Reads that a round confirms were never exposed, but a tail with `never_frozen` would still have been.

## Test

`another_process_with_the_tails_number_does_not_end_the_lease_wait` in `chainkv/fuzz/tests/schedules/lease_wait.rs`, with `never_frozen` on.

## Cost

Nobody can tell a spare from a restart. So when the tail crashes and is back at once, or the whole cluster restarts, writes resume up to 1.6 s later than before.
A planned stop still needs no wait. No format changed.

**Review.** A review ran 900 random schedules with spares for two nodes, half of them with `never_frozen`, while every machine took reads. None was stale.
