# tops-2: a hunt of a dropped commit undoes a reset

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
A colleague who had not fetched hunted a fix that main had dropped. The finding was `fixed`, and stayed so.

## Cause
Any descendant of the head replaced it.

## Fix
After a reset, the head gives way only to evidence that is newer than the reset. See [the head of a branch](../the-head-of-a-branch.md).
The same reading showed that a finding which a reset had closed was opened and closed again at each hunt, since a dropped commit still counted as having outlived its fix.

## Test
`a_hunt_of_a_dropped_commit_does_not_undo_a_reset`, `a_finding_stays_closed_after_a_reset_to_before_its_bug`.
