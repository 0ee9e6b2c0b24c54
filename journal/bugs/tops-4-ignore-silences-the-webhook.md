# tops-4: a colleague's `--ignore` silences the webhook

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
CI failed on main's new bug, a colleague hunted that commit with `--ignore`, and nothing was posted.

## Cause
Whether a finding was ignored, or shrunk, was read from its latest campaign alone.

## Fix
It is news once any campaign has counted it and any has shrunk it. On one commit, a campaign that counts it prevails over one that ignores it.

## Test
`a_colleagues_ignore_does_not_hold_back_the_news`.
