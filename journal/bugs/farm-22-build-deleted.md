# FARM-22: The build of a long campaign was deleted as soon as it ended

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A campaign was cancelled after eight days. Its build went within seconds, and a late failure could not be replayed.

## Cause

A build's time of use was set only by uploads and submissions.

## Fix

It is also set when a campaign closes. A build is kept for up to 90 days while a worker that lost a lease of it has not been heard from.
Such builds count towards their owner's quota, and go first when that is full. A later failure is still recorded, and `farm audit` then says
that its build is gone.

## Test

`its_build_is_kept_for_a_worker_that_is_away_and_for_a_week_after_a_campaign_ends` in `reprise/farm/tests/database`.

## Cost

Builds are kept for longer, within the same quota.

**Review.** Its script holds again after the review's changes. No other attack was run.

**Its script was corrected.** Its seed fails only on the first core, and it replayed that seed on any core. Since a plan records how its run ended, a replay
on another core rightly says that it differs, which the script took for a deleted build. `tests/audit/farm/check-build-kept` replays on the first core, and demands the failure.
