# review-485: one stall of the network ended a clean hunt with an error

Found by the tester of review-410's and review-411's fixes, which had caused it.

## How it showed
The farm recorded an ignored failure, but its answer was slow, so the worker sent a heartbeat that listed the failure as unsent. That arrived after the lease had expired.
Every seed was checked, and 45 s later the hunt exited with 2, over a failure that the farm had.

## Cause
Such a heartbeat makes the campaign wait for a failure, and only a failure ended that wait. The worker had its answer, and never sent that one again.

## Fix
The wait also ends when the worker next names the lease with nothing unsent, unless it has said that it owes a failure.
A worker that dies first still leaves the campaign waiting; that is the known issue [audit-4](audit-4-debt-under-ordinary-faults.md).

## Test
`a_worker_can_take_a_late_heartbeat_back_but_not_a_notice` in `reprise/farm/tests/database/late_answers.rs`, which failed without the fix.

## Cost
One more optional field in a campaign's progress.
