# outside-3: the farm used an old primary that answered first

Found by the outside check of what the code assumes of PostgreSQL, at 38dd6d1f.

## How it showed
After a failover the old primary was started again. A restarted coordinator connected to it, and listed no campaign.

## Cause
All hosts were asked at once, and the quickest that took writes won.

## Fix
The host with the latest timeline wins, and among equals the first in the URL. A process never goes back to an earlier timeline. The URL's order alone would fail whenever the old primary is listed first.

## Test
`an_old_primary_that_returns_is_not_used` in `reprise/farm/tests/database/failover.rs`.

## Cost, and what is left
While a host is silent, a new connection waits 1 s for it, unless one has in the last 10 s. A process's first waits 5 s if the primary has no standby.
A new process that reaches only the old primary in that time cannot know of the later one. Coordinators must be restarted for a new cluster, as the steps for a restore already say.
