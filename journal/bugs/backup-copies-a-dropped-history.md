# A backup could copy data that a recovery had dropped

Found by reading [an earlier fix](copier-follows-a-dead-end.md), which had left this open as a mere wait.

## How it showed
An operator recovered from a *dead end*, a log that ends in a START that never committed. An absent node had copied twelve entries that a later chain had committed in that START's place.
It returned, and stayed out of the chain. A backup then copied its tables and exited with 0. Restored, that had the dropped writes, and lacked one acknowledged since the recovery.

## Cause
The node's log ranked below the dead end, so it followed the new lineage with its data. A backup takes any snapshot of the serving lineage that reaches an index, and that node's did.

## Fix
A node whose committed entries go as far as the recovered log, which is not its own, does not follow in place. It keeps its files as `superseded.*`, as the manual says, and rejoins.

## What stayed open, until [KS-11](KS-11-copier-of-dropped-writes-stays-out.md)
If the dead end is longer than what the node has committed, the node cannot tell itself from one that is merely behind. It follows, and stays out until it takes a snapshot or is wiped.
No backup can copy it, since every read of the new lineage has a higher index. That needs a write after the dead START, which only a gateway with an old route sends.

## Why hunts missed it
- **The check was blind.** After a recovery that may lose writes, a backup owed nothing until all five nodes had served in one chain, which this bug prevents. A backup now owes every write that its own lineage had acknowledged.
- **It is rare.** It takes a dead end, a copier cut off just before the next START, the loss of that chain, a recovery, and a backup through that copier before the new log is as long. The zoo's plan has nine faults, and fails under 5 of 16 lucks. No hunt of the patch was run, and one will probably miss it.

## Tests
`chainkv/sim/tests/schedules/dead_ends.rs`, and the zoo's `backup-copies-a-dropped-history`.
