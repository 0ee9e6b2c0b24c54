# tops-9: a lost fix still closes a finding on other branches

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
A rewrite dropped main's fix. Main reopened, and `release` stayed fixed by a commit that no branch had.

## Cause
Closing went to every branch, and reopening to one.

## Fix
When a followed branch loses a fix, or the bug comes back there, each branch that lacks that commit loses it too.

## Test
`a_fix_that_is_lost_or_undone_closes_nothing_on_other_branches`.
