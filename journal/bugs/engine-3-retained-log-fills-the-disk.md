# engine-3: retained log fills a small disk

Found by the outside check of the engine, at 38dd6d1f.

## How it showed
On disks of 240 MiB, overwriting 0.8 MB of keys made all five nodes exit for good.

## Cause
The floor of 256 MiB was applied after the limit of half the free space. The log was trimmed only as a checkpoint ended.

## Fix
The limit comes last. While it is what binds, each measurement of the free space trims too.

## Test
`old_log_neither_fills_a_small_disk_nor_stays_on_one_that_others_fill`.

## Cost, and what is left
An absent node needs a snapshot sooner when its peers are short of room. The stories of a voter with no room at all now also take the room that it frees.
