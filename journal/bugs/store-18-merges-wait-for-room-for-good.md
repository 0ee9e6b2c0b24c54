# store-18: a node filled a disk that held its data, and waited for good

Found by `resource_limits`, once that [judged room by the model's data](KS-63-leak-passes-for-a-full-disk.md).

## How it showed
In `regressions/data-outgrows-small-disks.json`, nodes with 131 KB of data ended with full disks of 251 KB. The manual asked for 220 to 240 KB.

## Cause
Checkpoints waited only once twelve were unmerged. By then the levels could be three times their targets too, since the fullest goes first: 48 KB where 16 were due. So checkpoints took the room that merges needed, and only a merge could have freed any.
Besides, one merge of fresh runs could rewrite 64 checkpoints' worth of a level, however little room there was.

## Fix
- While the free space is less than the manual's twelve checkpoints and one merge, a checkpoint waits for any merge that is due. If not even that fits, the checkpoint is tried as before.
- A step is cut to half of the free space. Fresh runs go to a new level, and a table is merged a part at a time. A job then ends after one step, since only its commit frees anything.

| Change | Of 17 lucks, those that end with a full disk |
|---|--:|
| Smaller steps alone | 4 |
| Both | 0 |

## Failed attempts
- *Counting the levels' excess towards the twelve checkpoints* needs no word of free space. But a store that is upgraded with a large excess would stop writes until all of that was merged. It was not built.
- *Trying a smaller step after a write has found the disk full* also serves disks that report no free space. It fills the disk first each time, which can end the process through its log, and was removed.

## Test
That plan, `two-full-disks-beside-a-failure.json` beside it, and `merges_that_do_not_fit_are_made_in_smaller_steps` in the engine's `costs.rs`.

## Cost, and what is left
A node that is short of room takes writes only as fast as it merges. A disk that reports no free space behaves as before.
