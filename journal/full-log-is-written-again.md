# A voter writes its batch again when the disk is full

**Problem.** review-340: any failed write of the log ended the process, and a vote lives in memory. A snapshot can take the last byte just before a
promise is logged. With two other nodes down, no chain then formed, even once there was room.

| Option | Verdict |
|---|---|
| Stop the snapshot while the measured free space is under a reserve | Not built. The figure is a second old, the simulator has none, and other programs share the disk. The expected failure has no snapshot at all, so this cannot pass it. |
| Keep zeros written beyond the log's end | Not built. It changes how a torn tail is found, needs new room at each segment, and reserves nothing on a copy-on-write file system. |
| A ballast file, deleted on ENOSPC | Not built. It needs the retry below anyway, and the snapshot's job may take the freed room first. |
| **Drop the snapshot, and write the batch again** | Chosen. The snapshot is the reserve, and it can be copied again. |

**Why it is safe.** The earlier note feared that a write and its sync have one result. The real host already fails every sync of a file after the first that failed.
It now reports those as IO errors and never as "full", so a batch whose *sync* ran out of room ends the process at its next try. An unsettled log reports and confirms nothing.

**What stays an exit,** since each recovers by itself only that way: a process with no vote; a member whose entries do not fit; a non-member with nothing to drop while a chain serves;
and a node that is deleting its outdated data, which frees room only after a batch. A checkpoint that does not fit also exits.

**A wrong guess.** The first rule let only non-members wait, and the old test still failed. Its node is cut off, believes that it is a member, and syncs an empty batch to time its disk.

**Tests.** The expected failure passes unchanged. `a_copy_that_takes_the_last_byte_does_not_cost_a_node_its_vote` is new. Both fail with the retry turned off.
