# STORE-6 and protocol-10: a node with outdated data on a disk over half full exited for ever

## How it showed
A node was away for longer than the log is kept. On a disk that was 61% full it then exited over 30 times in 30 s, and rejoined only once an operator had emptied its directory.

## Cause
A snapshot is written beside the node's own state, and only damaged files were ever given up for room.

## Fix
A node marks its data as outdated before it exits for a full disk, if a chain serves, it is no member, and it is copying a snapshot that its log does not reach. Five members whose disks fill
together meet none of that. The next boot deletes the state and the log, and the mark last. It does not matter which write failed, since a log write can fail for the room that the snapshot took.

The audit proposed the mark for damage. That would report damage where there is none, and leave a blank disk, so two wipes and one full disk would have needed an operator.
The new mark carries the promise, the lineage and the blank flag over. [The protocol](../docs/chainkv/protocol.md#catching-up-protocolcatch_up) has the argument.

## Test
`chainkv/fuzz/tests/schedules/full_disks.rs`: the node rejoins, also from half a deletion, and after two wipes and an outage; nothing is deleted if no chain serves, or if all five disks fill.
The zoo has `outdated-copy-fills-disk`. The `membership` check now fails if an intact replica deletes its data.

## Cost
One exit, and the snapshot starts again. A disk that is full only for a moment, during such a copy, loses its outdated data too. While no chain serves, the node still needs room for both.

**Review.** A real process on a real file system, 80% full, exited once, kept its promise and its used disk, and rejoined. By reading: if a log write fails while the snapshot's file is still open, the mark may stay empty. The disk then becomes blank, which is safe.

**Still open.** One node is cut off until it is outdated, two others die, and the first returns. With room for two copies it completes a chain of three in under a second. With less it exits,
is no voter any more, and no chain forms: `an_outdated_node_with_room_for_one_copy_completes_a_majority`, an expected failure. No fix was tried.

In that test the node does delete its outdated data, at its second exit, although no chain serves. By reading, `knows_serving_chain` takes peers that have confirmed a chain, but not started it, for serving.
The node's log did not reach the committed snapshot, so it was not intact.
