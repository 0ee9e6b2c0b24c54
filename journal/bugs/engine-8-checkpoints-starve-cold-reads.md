# engine-8: cold reads never succeed during frequent checkpoints

Found by the outside check of the engine, at 38dd6d1f.

## How it showed
2,436 of 2,500 cold reads failed while another client overwrote one key.

## Cause
A lookup was thrown away if any checkpoint ended meanwhile.

## Fix
As a checkpoint ends, each lookup under way takes what that saved of its read's keys. Those values go over what it finds. If they outgrow 8 MiB, the lookup is thrown away as before, and the next is half as large.

Halving alone was rejected, since one command of 512 keys cannot be cut.

## Test
`a_cold_read_that_outlasts_many_checkpoints_ends_and_has_what_they_saved`.

## Cost, and what is left
One probe of a hash table for each key of a lookup under way, at the end of each checkpoint.
