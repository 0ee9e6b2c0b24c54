# executables-9: a kill reordered stores to a mapping, and a tear harmed synced bytes

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

After a kill, a commit mark was in the file without its data. After a power loss, a synced record between two changed bytes held garbage.

## Cause

Each page was written back by an ordinary disk call, before which a kill can fall. The call spanned a page's first and last changed bytes, and a tear may garble all of a write.

## Fix

`File::store` is no point for a kill, a stall or an error. A tear of such a write garbles only bytes that it changes. One write for each run of
changed bytes would have torn a sector even on a disk that promises not to.

## Test

`a_kill_keeps_the_order_of_stores_to_a_mapping` and `a_power_loss_harms_no_synced_byte_between_two_stores` in `reprise/cli/tests/executables/saved_data.rs`.

## Cost

A plan that kills a program with mappings after a number of disk calls may strike later.

**Review.** Logs that store through a mapping and `msync` passed 40 seeds each of crashes and power losses.
