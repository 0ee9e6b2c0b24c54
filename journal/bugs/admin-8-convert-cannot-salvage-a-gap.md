# admin-8: `convert --salvage` saves nothing from a log with a gap

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
With the third of four log files missing, it exited with 2.

## Cause
Only the last run of files was read, and a missing batch was an error.

## Fix
A gap is damage like any other. The newest run that reaches the checkpoint is replayed, or else the checkpoint is kept alone.

## Test
`a_log_that_has_lost_a_file_is_salvaged_up_to_the_gap`.

## Cost, and what is left
None.
