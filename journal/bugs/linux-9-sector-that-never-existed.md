# linux-9: a power loss left a sector that never existed

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
A file that went from `follower-of-n2` to `leader` held `leaderer-of-n2`.

## Cause
The truncation was dropped, and the write was widened only up to the new length.

## Fix
A write to a page that a truncation freed keeps that truncation. In a page that stayed, the rest of the sector is zeros.

## Test
`a_file_that_is_cut_and_written_anew_never_mixes_old_and_new_bytes_in_a_sector` in `reprise/sim/src/disk/tree_tests.rs`.

## Cost, and what is left
None.
