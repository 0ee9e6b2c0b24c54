# A postponed recheck was dropped if its finding had been renamed

Found by reading, in [the farm's last check](../checking-the-farm-again.md). It was never in a release.

## How it showed

A user had over 64 open findings, and two hunts at once. The second passed, although a failure that the first had recorded before it began still failed on its build.

## Cause

A running campaign lists a failure under a new name until its own recheck recognises the finding. The second hunt postponed the finding under that name.
When its turn came, no row had the name. That was taken to mean "not a bug", and the recheck was deleted. The recheck under the old name had only the earlier failures.

## Fix

The name is looked for among that campaign's aliases, and the recheck keeps it. A finding that is still missing is `not_run`, which is no pass.

Never postponing a running campaign's findings would have been one line. But a standing hunt is always running, and a late result can reopen any campaign.

## Test

`a_postponed_recheck_is_made_although_its_finding_has_been_renamed` and `a_hunt_does_not_pass_if_the_finding_of_a_postponed_recheck_is_missing`,
in `reprise/farm/tests/database/many_findings.rs`. Without the fix the hunt passed in each, on both databases.

## Cost

One more query for each postponed recheck, and a scan of the campaign's findings for each renamed one, outside any lock. It was not timed.
