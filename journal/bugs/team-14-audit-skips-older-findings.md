# team-14: `farm audit` passed a farm that had lost a finding's build

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
After 100 later campaigns, `replay` of the finding exited with 2, and the audit with 0.

## Cause
The audit took the list of campaigns, which has only the latest 100 that are finished. It also checked no build of a running campaign.

## Fix
It asks for every other campaign by number, and audits each that has a failure or a finding. A build is checked as soon as its campaign has a finding.

## Test
`a_lost_build_shows_in_the_audit_of_a_campaign_that_still_runs` in `reprise/farm/tests/database/store.rs`. For the older campaigns, see tfarm-7.

## Cost, and what is left
One request for each campaign that the farm ever had, canaries included. A paged list would be quicker, but changes the API.
