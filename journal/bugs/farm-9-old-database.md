# FARM-9: After a restore, hunts got other campaigns' results

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A database was restored from a backup. A worker's old passes counted for a new campaign, and a waiting hunt reported a colleague's clean
result as its own.

## Cause

Leases and campaigns were named only by counters in the database.

## Fix

A lease's number has 24 random bits below its counter. A campaign's status has a random `nonce`, which a hunt checks at each poll, before it
cancels, and after it has copied the results.

## Test

`an_older_database_gives_out_no_lease_or_campaign_again` in `reprise/farm/tests/database`.
`a_hunt_does_not_take_the_results_of_another_campaign_that_gets_its_name` in `reprise/cli/tests/farm`.

## Cost

Lease numbers are longer. One more request at the end of a hunt.

**Review.** Both scripts hold again after the review's changes. No other attack was run.
