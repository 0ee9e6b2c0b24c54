# review-340: a log write that finds the disk full costs the node's vote

This was [fixed later](../full-log-is-written-again.md). It was what is left of [STORE-6](store-6-outdated-data-fills-the-disk.md).

## How it showed
Found by the author of STORE-6's fix, by reading. An outdated voter is needed for a quorum, since two other nodes are down. Its disk is full at the moment when it logs a promise,
as it may be just before an unfinished snapshot is removed. It exits, and its next process is no voter. No chain forms, even once there is room. Nothing is lost, and `recover` or the absent nodes' return ends the wait.

## Cause
Any failed write of the log ends the process, and a vote lives in memory.

## Fix
None was built. The process would have to write the batch again once there is room. But the host reports a write and its sync as one result, and after a failed sync the file cannot be trusted.
A mistake there would lose acknowledged writes, where this bug only waits, after three faults.

## Test
`a_voter_whose_log_finds_the_disk_full_completes_a_majority_once_there_is_room` in `chainkv/fuzz/tests/schedules/full_disks.rs` is expected to fail.

## Cost
None; the store is unchanged.
