# FARM-12 and security-4: a colleague's hunt made a live bug `gone`

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed
A colleague hunted a build that never had a user's bug. The farm listed it as `gone`, and did not run it on the user's next build, which still had it.

## Cause
The farm had its own copy of the rule that tester-15 broke: the latest recheck by anyone decided, and ended all rechecks.

## Fix
The farm chooses and builds its rechecks with `reprise_campaign::recheck`, from the submitter's own earlier rechecks. It lists a finding as gone only when every user who had it has seen it gone.
A reproduced finding now fails a hunt, so another user's finding is rechecked only if it is of the same profile, as a corpus is shared.

## Test
`a_colleagues_hunt_neither_ends_a_findings_rechecks_nor_makes_it_gone`, in `reprise/farm/tests/database/findings.rs`.
`findings_are_new_then_known_then_gone` is unchanged.
The first fails if anybody's recheck ends a finding's rechecks, or makes it gone in the farm's list. It passed when a colleague's recheck of the same build stood
for the user's own, so `a_colleagues_recheck_does_not_stand_for_a_users_own` was added, in `colleagues.rs`.

## Cost
A submission reads more rows, and gone findings still cost recheck jobs. A bug that two users find under different profiles has two IDs.
A finding stays open on the farm's list if one of the users who had it never hunts a fixed build.

**Review.** The fix brought security-2 back (review-farm-3). A late recheck could still make a live bug `gone` (review-farm-1). Both are fixed.
