# admin-2: the old program cannot run after an interrupted upgrade

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
aa1cdfea exited at each start: "the engine's file has format 3".

## Cause
The upgrade kept its manifest as `state.incoming`, which the old program takes for its own unfinished snapshot.

## Fix
An import keeps it as `state.imported`.

## Test
`an_upgrade_from_format_2_that_is_killed_at_any_step_leaves_the_old_files_or_the_new`.

## Cost, and what is left
The old program leaves the new tables where they are. The next upgrade removes them.
