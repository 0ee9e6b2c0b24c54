# A power loss left half of an `ftruncate`, and redb was blamed

**Found by** a study of a ledger on tokio and redb, at 9fe8da5a. `examples/published` had doubted it earlier.

**How it showed.** After a power cut, redb's file had a length between the old and the new, and redb panicked as it opened. `explain` said that no change had been lost or torn.

**Cause.** There were two ways there. One power loss in ten cut a file's unsynced growth at any length, though a resize had made that growth in one step. And a resize could be dropped while a later write into its room was kept, which left the file as long as that write.

**Is it real?** We did not reproduce it on a real file system, and by reading it is not. ext4 and XFS journal an inode's new length as one record, and a later write's blocks are journalled after it.
A large `fallocate` can stop part way, since it takes several transactions. The simulator no longer shows that, which is a cost.

**Options.** A setting that is off by default would have kept a fault that we cannot show to exist. We removed it.

**Fix.** A shortened file gets the greatest length that it has really had, where an append passes through every length on its way. A write that lengthens the file on the device brings the latest resize with it. A shortened append counts as harm.

**Tests.** `a_power_loss_leaves_no_resize_half_done` and `a_power_loss_that_shortens_an_append_counts_as_harm`. Both failed before.
