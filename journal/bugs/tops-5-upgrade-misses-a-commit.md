# tops-5: an upgrade misses a commit that is being recorded

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
A followed branch stayed at the commit before the one that an old coordinator had acknowledged.

## Cause
The upgrade to layout 11 took the farm's lock last.

## Fix
It takes it first, as the earlier upgrades do.

## Test
`an_upgrade_waits_for_the_commit_that_an_old_coordinator_is_recording`.
