# admin-4: a repeated rotation empties every `authority.crt`

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
After a full disk, a second `rotate prepare` exited with 0 and handed out empty files.

## Cause
Files were written in place, and one that existed counted as complete.

## Fix
All private files go through `replace_file`, which renames a synced draft. It keeps an existing file's permissions, owner and links.

## Test
`a_rotation_that_could_not_write_a_file_is_whole_when_repeated`.

## Cost, and what is left
One more sync for each file. The folder must be writable.
