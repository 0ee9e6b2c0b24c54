# A node that could not merge filled its disk, and crashed in a loop

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** Merges met rot on two nodes while a third was down, or on four under heavy writes. Their disks filled, and they exited hundreds of times without being mended.

**Cause.** The fix of engine-12 let checkpoints pile up without bound. A full log ended the process, which forgot the damage.

**Fix.** Checkpoints that pile up leave the log eight checkpoints and one file of room, and otherwise wait. A damaged node that lacks room leaves without waiting for its turn, and one that is outside a serving chain is mended at once.

**Not chosen.** Recording the damage on the disk, which needs room just when there is none.

**Cost.** Writes wait if such a node cannot be spared, with `wait=full_disk`.

**Tests.** `nodes_that_cannot_merge_are_mended_before_their_logs_lack_room`, in `chainkv/fuzz/tests/hostile/rot.rs`.
