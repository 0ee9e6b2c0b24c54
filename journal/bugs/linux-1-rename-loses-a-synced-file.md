# linux-1: a power loss during a rename lost a synced file

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
After `mkdir d; rename f d/f`, the file had no name in 75 of 100 power losses.

## Cause
A rename could be kept without the `mkdir` of its target, and an `rmdir` without the rename out of it.

## Fix
The rule is stated once: a file that had a durable path, and still has a path, is left with one. While a power loss or a sync would strand such a file, the earliest lost change of it or of a directory above it is kept too.

Tying each rename to its target's ancestors, as was suggested, misses chains of renames, and directories that replace others.

## Test
`a_synced_file_keeps_a_name_however_it_is_moved_between_new_and_removed_directories` in `reprise/sim/src/disk/tree_tests.rs`.

## Cost, and what is left
A walk of the tree at a sync, only while a move between directories is unsynced. A new hard link can still be lost while the removal of the old name is kept.
