# tv-5: the upgrade reopened findings that their users had verified

Found by the outside check of the changes to verdicts, at 952468a7.

## How it showed
After the upgrade, one hunt from an empty state directory turned a finding from `gone` to `new`.

## Cause
Layout 11 asks who verified a fix, and for how many failures. The migration left the rechecks without both.

## Fix
It fills them in, in each owner's latest rechecks and in those that are waiting.
Marking every old verdict as the user's would be wrong: the farm's hold only for builds with the fixing commit.
So a verdict is the farm's if that had judged the build before any of the owner's hunts named it.

## Test
`what_a_user_had_verified_under_layout_10_stays_closed` in `reprise/farm/tests/database/branches.rs`.

## Cost, and what is left
A user who verified the very build that the farm had already judged is left with the farm's verdict.
A result from an old worker's spool lacks both facts too, so the farm takes them from its job.
