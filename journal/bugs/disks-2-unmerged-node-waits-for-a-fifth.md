# A fifth node that could not join kept a damaged one from being mended

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** One node ran on a disk too small for a copy. Another, which could not merge, had 350 MiB of tables for 6 MiB of data after 100 s.

**Cause.** The fix of engine-12 did without a silent node after a minute, but needed every node that was heard to serve. Each chain change began the minute again.

**Fix.** The minute runs from the failed merge, whatever the others do. After it the node leaves as soon as three others are ready.

**Cost.** If a rebuild takes over a minute, two nodes may be out at once.

**Tests.** `a_node_that_cannot_merge_does_not_wait_for_ever_for_one_that_cannot_join`, in `chainkv/fuzz/tests/hostile/rot.rs`.
