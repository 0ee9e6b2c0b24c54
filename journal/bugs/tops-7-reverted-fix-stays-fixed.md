# tops-7: a reverted fix stays fixed

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
After `git revert`, the shrunk plan failed on main's head, and the finding was still closed.

## Cause
The standing hunt left out each finding whose fix its commit contains, and a revert contains what it undoes.

## Fix
It has all the branch's findings, and runs the shrunk plans of the closed ones.

## Test
`the_standing_hunt_reopens_a_finding_whose_fix_is_reverted`.

## Cost, and what is left
Up to 64 more runs for each commit. More closed findings than that take turns.
