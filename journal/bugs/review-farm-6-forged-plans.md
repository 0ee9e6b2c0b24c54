# review-farm-6: One user could fail, or empty, colleagues' rechecks

Found by a review of the fixes that followed the audit.

## How it showed

A user submitted a profile that makes the testbed panic, with the digest of the reference profile. A colleague's hunt of the correct build then failed.
A user's finding also replaced the plan of a colleague's with the same name, and 64 new findings kept a colleague's own from being rechecked.

## Cause

A digest is its sender's word, and a build can make up any plan. Both were believed. A recheck took a finding's latest occurrence, whoever had it.

## Fix

Nothing of another user's runs except under the hunt's own profile. Their seeds are expanded with it, and the build first fits their plans to it (`Request::Fit`).
A user's own finding keeps that user's plan, and is chosen apart from other users'. A recheck that no worker can make keeps a hunt from passing only if
its owner has had that finding.

## Test

`a_colleagues_plan_fails_a_hunt_only_within_that_hunts_profile` in `reprise/cli/tests/farm/security.rs`, and `reprise/farm/tests/database/colleagues.rs`.

## Cost

One more request to the build for each borrowed plan, which then runs with the whole calm. A hunt may make 64 rechecks of its owner's and 64 of others'.
A build from an earlier version refuses the request, so only colleagues' seeds are rechecked on it.

**Review.** Twenty-three forged plans, written to stay within the caps, were replayed on chainkv: no load, skipped operations, bursts in the calm, stacked faults on every
node, 9,000 faults, and 16 load windows at once. None failed. The heaviest took minutes on a busy machine, and [review-154](review-154-colleagues-plans-spoil-rechecks.md) has since bounded those.
