# review-153: One user's history held the farm's lock at every submission

Found by a review of the fixes that followed the audit.

## How it showed

A user's 64 findings recurred in 30 campaigns, each with a catalog of 1 MB. A colleague's submission then held the write lock for 31 s, and the whole farm waited.

## Cause

Rechecks were put together under the lock, and each read the catalog of every campaign that had its finding. A long honest history would have done the same.

## Fix

They are put together before the lock is taken, and each catalog is read once. Once the tasks for other users' findings reach 32 MiB, the rest wait for the next hunt.
In the same case the colleague's whole hunt now takes 5.5 s, and no transaction takes a second.

## Test

`the_history_of_findings_is_read_without_the_write_lock` and `a_colleagues_large_findings_take_turns`, in `reprise/farm/tests/database/colleagues.rs`.

## Cost

One more read transaction for each submission. A long history still makes its own submission slow.
