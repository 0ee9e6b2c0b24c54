# fleet-11: a worker whose disk stalled kept its lease

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
A hunt of 9 s stood still for 75 s, beside an idle worker.

## Cause
The thread that reads an executor's results also wrote the spool, while another renewed the lease.

## Fix
Writes, syncs and deletions of the spool go through `StallGuard`. One that takes 5 s counts as refused, and so do all others until it returns. Failures are then sent from memory, as on a full disk. A lease whose build has not come in 120 s is handed back.

A queue to a writing thread was rejected, since a kill would lose the failures in it.

## Test
`a_failure_is_kept_in_memory_while_the_disk_stalls` in `reprise/farm/src/worker/spool/tests.rs`.

## Cost, and what is left
Each call to the spool's disk is handed to another thread. The first version started one for each call, which the outside check's `strace` did not follow, and which a machine that is out of threads would refuse. A log that is written to the stalled disk can still block the worker.
