# FARM-19: Failures waited in memory for up to a second

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A worker was killed with its disk intact, and its latest failures were never recorded.

## Cause

Failures were spooled only when they were sealed for sending, once a second. A worker whose token was refused exited without spooling them.

## Fix

A core's thread writes the unsealed update to a file of its own as each failure comes, and also keeps a failure that it reads after its
lease has ended. Only syncing and sending are batched. A worker spools everything before it exits.

## Test

`a_failure_is_spooled_before_it_is_due_to_be_sent` in `reprise/cli/tests/farm`.

## Cost

One unsynced file is written for each failure. A power cut can still take the last second's.

**Review.** 1,500 seeds under dropped, delayed and repeated calls, with workers frozen and killed in one state directory, cut copies of spools and a killed coordinator, gave the failures of a local hunt.

**Review.** A worker's ext4 disk lost power 20 times just after it had sent failures that were dropped on their way. All 545 arrived from its spool. `farm up` lost power 16 times and lost no result.
When every seed fails, the worker's own process takes 1.0 ms of CPU time for each, where 3b9bb35's took 0.5 ms. At a load average near 200, one core checked 36 such seeds a second, and 42 with 3b9bb35.
