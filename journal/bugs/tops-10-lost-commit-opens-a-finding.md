# tops-10: a slow job of an amended commit announces a bug that main lacks

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
The finding was posted, and stayed open on the sound head.

## Cause
The head was judged only after a recheck, and its hunts had all begun before the finding was known.

## Fix
A finding that the standing hunt cannot have known has the head judged at once. If only lost commits have shown it, the announcement waits for that verdict.

## Test
`a_late_hunt_of_an_amended_commit_announces_only_what_the_head_has`.
