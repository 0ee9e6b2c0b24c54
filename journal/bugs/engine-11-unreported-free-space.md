# engine-11: no checkpoint is written on a file system that reports no size

Found by the outside check of the engine, at 38dd6d1f.

## How it showed
On ramfs, writes stopped after 101 MB with `full_disk`.

## Cause
No blocks at all were taken for no free blocks.

## Fix
`free_bytes` gives nothing then.

## Test
`a_file_system_that_reports_no_size_is_not_full`.

## Cost, and what is left
None.
