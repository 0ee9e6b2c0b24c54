# tfarm-7: the audit skipped campaigns above the highest listed

Found by the outside check of the farm, at 4adc7149.

## How it showed
100 earlier campaigns ended after one with a finding. With all chunks lost, the audit passed.

## Cause
It counted up to the highest listed number, but the list is of those that ended last.

## Fix
It counts until the farm knows no such campaign.

## Test
`the_audit_covers_findings_whose_campaigns_ended_too_long_ago_to_be_listed` in `reprise/cli/tests/farm/troubles.rs`.
