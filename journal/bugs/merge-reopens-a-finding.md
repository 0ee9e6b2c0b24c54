# team-9: `git pull` reopened a fixed finding

Found by the outside check of the farm as a team uses it.

## How it showed

A colleague merged main into their commit and pushed. The farm posted `found`, though main had the fix.

## Cause

Hunts sent only first parents, and the farm forgot every other commit.

## Fix

They send all parents. See [team-4](rewritten-branch-keeps-its-fix.md). `--branch-life` leaves a finding out only if its commit is known not to be contained.

## Cost

`--branch-life` leaves out less where clones are shallow.

## Test

`farm/tests/database/branches/ancestry.rs`: `a_merge_keeps_the_fix_of_its_second_parent`.
