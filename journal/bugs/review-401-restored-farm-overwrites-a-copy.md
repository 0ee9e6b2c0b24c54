# review-401: a restored farm took failures out of a local copy

Found by a tester of the farm's operation, by reading.

## How it showed
A campaign's copy had a finding. Copying the campaign again without it, as a farm gives it after a restore from a backup, deleted the finding, and the verdict was `passed`.

## Cause
A copy always replaced the earlier one, on the assumption that a farm's results only grow.

## Fix
A copy is replaced only by one that has all its failing seeds. Otherwise it is kept under its local name, and the new copy does not count as finished until it has those seeds too.

## Test
`a_farm_that_has_lost_a_failure_neither_takes_it_from_the_copy_nor_passes` in `reprise/campaign/tests/verdict.rs`, which failed without the fix.

## Cost
One more query for each copy. A campaign may be listed twice after a restore.

**Review.** With whole programs, a campaign with a time limit was restored to before its first failure. `hunt --resume` was `incomplete` on SQLite and PostgreSQL, and both findings still replayed. On bba2e3ed it passed, and they were deleted. Campaigns that found their failing seeds again finished as usual. A hunt that waits through the restore has no copy yet, and passed although it had announced a failing seed, as on bba2e3ed. That is [review-450](review-450-announced-failure-is-lost.md), since fixed.
