# `backup --since` failed if the earlier backup was write-protected

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
"Permission denied", for any user but root.

## Cause
The new backup hard-links the old tables, and a directory opened every file for writing.

## Fix
A file that may only be read is opened for reading, and its writes get that error.

## Test
`a_backup_builds_on_one_that_is_write_protected`.

## Cost
A node whose log is write-protected now fails at its first write, and not as it opens the file.
