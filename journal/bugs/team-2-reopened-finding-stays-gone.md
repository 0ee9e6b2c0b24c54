# team-2: a finding stayed gone for a user after its branch had lost the fix

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
CI hunted once while the finding was closed. Main was rewritten without the fix, and CI's next hunt reran nothing and passed.

## Cause
The farm's verdict was stored in the recheck, and the next hunt read it back as the user's own.

## Fix
A recheck records whose verdict it was, and how many failures the farm had. Only a user's own is read back, and only while there are no more failures. The farm's is worked out for each hunt.

## Test
`the_farms_verdict_does_not_become_a_users_own` and `the_failures_behind_a_fix_of_layout_10_are_rechecked` in `reprise/farm/tests/database/branches.rs`.

## Cost, and what is left
Rechecks of layouts 9 and 10 do not say whose verdict they had, so none is read back. Hunts from an empty state directory recheck those findings in full, until the directory that verified them has hunted again.
