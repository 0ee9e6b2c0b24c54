# A hunt blames one failure for a stop that also needs two full disks

Found by a hunt of `small-disks`, in one of 400 seeds. It was [store-18](store-18-merges-wait-for-room-for-good.md), and went with that.

## How it showed
One node was down, and the checkpoints of two others waited for room. Writes stopped until the first returned, and `availability` reported that.

## Cause
Only two nodes could take entries, so the wait is the manual's. The check counts a full disk as a failure only if its node exits.
The data was about 130 KB, on disks of 242 KB. We did not trace what took the rest.

## Why it stayed
The limit for coming back after a failure would have to know when each disk was full, and an excuse without that would hide a leak of space.

The check of lasting outages had the same gap, though `liveness` accepts a majority of full disks. `full-disk-has-no-checkpoint` failed it under 2 of 250 lucks, with three disks whose merges did not fit. That check now counts a node as failed if `room.rs` finds its disk smaller than the manual asks.

## Test
`chainkv/sim/regressions/two-full-disks-beside-a-failure.json`.
