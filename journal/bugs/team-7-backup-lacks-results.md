# team-7: the backup of `farm up` lacked results after a clean stop

Found by the outside check of the farm as a team uses it, at 38dd6d1f.

## How it showed
A copy of `record.sqlite` and the store, taken after Ctrl-C, had a finished campaign as running.

## Cause
SQLite empties its write-ahead log when the last connection closes. The coordinator exited with connections open.

## Fix
`Database::close` ends writing and checkpoints. A coordinator calls it when it stops, and `farm up` does too, in case its coordinator died. If it fails, so does the command.
A checkpoint after every commit was not built: a kill during one would still leave a file that needs its log.

## Test
`after_a_stop_the_sqlite_file_alone_has_all_that_was_acknowledged` in `reprise/farm/tests/coordinator.rs`.

## Cost, and what is left
One checkpoint at each stop. The file of a running or killed farm is not whole by itself; the manual has the steps for those.
