# review-403: a coordinator that ran through a restore published wrong findings

Found by the fix's author, after a tester of the farm's operation asked what such a restore does.

## How it showed
After a restore under a running coordinator, a campaign finished with four failing seeds in no finding, and with findings of failures that were no longer on record.

## Cause
The backup held this coordinator's own claim on the campaign, so its grouper kept the failures that it had read, and went on from their number. It noticed only if the database still had fewer at its next step.

## Fix
A claim's end only moves forwards. If it has moved back, the grouper reads the campaign again. Operators are still told to stop the coordinators, since a restore need not be atomic.

## Test
`a_coordinator_that_runs_through_a_restore_groups_what_the_database_now_holds` in `reprise/farm/tests/database/failover.rs`, which failed without the fix.

## Cost
None.

**Review.** With whole programs, the coordinator that had the claim was paused, a backup was restored, and a second coordinator took in as many failures before the first went on. On bba2e3ed a failing seed was then in no finding, in both of two tries on SQLite. With the fix, two tries on SQLite and one on PostgreSQL passed `farm audit`.
