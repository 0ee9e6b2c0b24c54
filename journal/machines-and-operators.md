# Machines apart from nodes, and operators

Of the store's 21 real bugs that lost data or answered wrongly, 15 needed an operator's command, a spare beside a hung process, or another version (model-labelled).
The alternatives below were reasoned about, not built.

## Two machines as one node

| Option | Cost |
|---|---|
| The spare gets a new number | Every fault, role, check and sample must translate for the rest of the run, and so must all later code. |
| **The old machine gets a new number** | One function moves its events, sockets and connections. Only the network translates. |

Checks keep one process and one disk for each node, so the old machine's events go to `observe_replaced`. The store's checks of disks, leases and messages stop at the first spare,
and the checks of what clients saw go on. Hunts found three faults of this work, and none of the store:

- Two spares that booted within a millisecond drew the same boot ID, since a new machine counted its draws from zero.
- With those checks stopped, one check of availability no longer heard of acknowledgements.
- A misdirected write that was still waiting struck the old machine, and named a node that does not exist.

`rollback` already puts back an older disk. `load_disk` adds names, so that several nodes get disks of one moment, and a script need not know the time.

## Operators

A step could have been a callback that gets a stopped node's disk. Then kills, stalls and I/O errors inside it would each have needed new code, and executables another mechanism.
So a step is data, a list of stages, and its code is a *tool*: an ordinary process on the node's machine or the operator's. Every fault and crash point applies unchanged.
The operator polls every 2 ms during a step, so that no other part of the simulator knows of steps. Steps take turns, which also gives scripts their order.

A step that empties every disk cannot be abandoned, or a correct system would fail. So `must_finish` steps begin again, even in the calm.

### What a restore may lose

Treating the writes since the backup as of unknown outcome is too weak: such a write may take effect at any later time, which is just the bug in which an old disk overwrites a recovery.
So each era is checked by itself. A write that may be lost counts, as complete, only if its value is seen later. Two such values of one key, or one after a newer write, then have no order.
This needs unique values. It does not check that all keys go back to the same moment.

On a one-node log, a hunt finds each of four flaws within 5,000 runs: a backup that lacks the last write, a compaction in place, a restore that is not synced, and one that is repeated
at each boot. The sound runbook passes 10,000. The test of executables found two faults that those missed: a SIGTERM for a node that was already down reached the step's own tool, and a call that
straddled a restore was taken for refused.
