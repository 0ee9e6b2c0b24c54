# tops-11: posts that keep failing starve the others

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
By reading: about 70 posts that time out would hold up all later ones.

## Cause
The oldest that was due went first, and by then the first was due again.

## Fix
The one that has been due for longest goes first.

## Test
`announcements_that_keep_failing_hold_up_no_other`.
