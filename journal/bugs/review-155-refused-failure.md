# review-155: A hunt passed while a living worker held a failure that had been refused

Found by a review of the fixes that followed the audit.

## How it showed

A proxy refused eleven reports of a failure that does not repeat. The worker gave the lease up and kept the failure, the seed passed elsewhere, and the hunt exited with 0. The failure arrived later.

## Cause

The update that ended the lease got through, but did not say that there was a failure. This was counted as review-farm-9, though here the farm can know.

## Fix

That update says so. The campaign does not finish until the failure has come. If it has nothing else to do and has waited 45 s, it ends with an error, and does not pass.

## Test

`a_campaign_waits_for_a_failure_that_a_worker_owes_and_does_not_pass_without_it` in `reprise/farm/tests/database/late_answers.rs`, and a unit test in `worker/lease_table.rs`.

## Cost

Updates have a new field, `owes_failure`. Such a hunt takes up to 45 s longer.

**Review.** A second refusal made the worker forget the failure that it owed: see [review-230](review-230-owed-failure-forgotten.md). By reading, a false claim can only end that lease's own campaign with an error.
