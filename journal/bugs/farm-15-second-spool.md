# FARM-15: A restarted worker delivered only one folder's spool

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

Two workers shared a state directory, both were killed, and one was restarted. The other's failure was never sent.

## Cause

A worker read only the folder that it had claimed, and only at its start.

## Fix

`worker/courier.rs` looks every two seconds at every folder that no living worker holds.

## Test

`a_worker_delivers_the_spool_of_any_folder_that_no_living_worker_has` in `reprise/cli/tests/farm`.

## Cost

A listing of each folder every two seconds.

**Review.** 1,500 seeds under dropped, delayed and repeated calls, with workers frozen and killed in one state directory, cut copies of spools and a killed coordinator, gave the failures of a local hunt.
