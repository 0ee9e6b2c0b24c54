# engine-5: `DBSIZE` fails for ever on an idle store

Found by the outside check of the engine, at 38dd6d1f.

## How it showed
After 60,000 cold keys were overwritten, 14 of 14 tries timed out.

## Cause
Each count looked up every unsaved key again.

## Fix
The count is a running sum of parts, each found once, and is kept up in the background. That replaces the sums by checkpoint, and the view's own cache.

The design suggested a checkpoint for each count. That was not built: it fails on a full disk, and would make the tail merge more than its peers, which the health rules take for a slow disk.

## Test
`a_count_does_not_begin_again_with_all_the_unsaved_keys`. The unit test of a count that was given up went with its mechanism: a new count no longer waits for old jobs before it begins.

## Cost, and what is left
A count straight after a burst of writes to cold keys still waits for their lookups. In the script the first try timed out, and the second succeeded. S11 allows that only of the first count, so it stays a known issue.
