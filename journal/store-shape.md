# The store's shape: what was changed from the starting protocol

The starting design (seal, quorum, confirm, start; leases timed from the probe) had been
model-checked, so its safety rules were kept as they were. Four things around it were changed before
any code ran. None of the alternatives below was built, so these are arguments, not measurements.

## Sessions belong to gateways, not clients

**Problem.** Redis clients cannot register or number their requests, so a node must do it for them.

- *A session for each connection* costs a log entry for each connect, needs eviction by size, and
  makes each client's command a log entry of its own.
- *A session for each process, with a few lanes* (chosen) has a table of five rows. Commands that
  find the lanes busy leave together, so batching follows the load with no timer.

The price: a timeout makes every command in the request unknown at once.

## The promise lives in the log

**Problem.** A seal must make the promise durable *and* drain pending appends. Clearing the blank
flag must not lag behind a START, or a power loss leaves a serving chain with blank disks.

- *A separate file* needs its own atomic replacement, and an order between two syncs.
- *In every batch's header* (chosen) costs about 11 bytes a batch, and there is one order and one sync.

Truncation is a batch too: it names the position that it follows. So a log is never cut before the
replacement is durable. Trimming must keep one durable batch, or the promise would go with it.

## Batches are not padded to sectors

Padding guards against a disk that ruins a whole sector when part of it is rewritten. But the engine
already assumes that this does not happen, and a typical batch here is under 100 bytes, so padding
would multiply the bytes that each simulation copies and hashes by five. The assumption is stated in
the protocol's page, and the simulator's disk has the same one. So this is a blind spot.

## Any disk error ends the process, and damage means blank

The starting design kept a damaged log's valid prefix, and reserved room so that a full disk could
still vote. Both add recovery paths that matter only when several disks fail together. Damaged files
are set aside whole, for an operator to salvage. The cost is availability: a node with a full disk
is as good as missing.

## Hand-written request parsing

A Redis request is a flat list of strings. The RESP libraries parse any frame into an allocated
tree, and the one that resists deep nesting does not read inline commands, which `redis-benchmark`
sends. The parser here is 60 lines and borrows from the input. Everything else was encoded by postcard,
and [still has its bytes](cheaper-seeds.md).

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

### Writes (`protocol/replication.rs`)

The head orders commands without evaluating them. Each member forwards an entry as soon as it has
appended it in memory, and syncs it meanwhile, so the members' syncs overlap. A second message, SYNCED,
follows down the chain: a member sends the highest index that it *and every member before it* has
synced. **An entry commits when the tail has synced it and has a SYNCED that covers it**, which means
that every member has it on disk. Only committed entries are applied, and only the tail replies, so even
a failed compare-and-set reveals nothing uncommitted. Acknowledgements travel back up the chain; a
member that hears none resends its entries and its SYNCED.

A later member may thus hold an entry that the head lost in a crash. That is safe:

- A position still names one entry. Only one process ever appends in an epoch, and a head that has restarted is
  another process, which needs a new epoch.
- A chain change takes the most up-to-date log of its quorum, whichever member holds it. An uncommitted entry is then
  kept or dropped, and its client was told nothing either way.
- The argument for chain changes needs only that a committed entry is on every member's disk, and that a START is
  created after every confirmation. Neither depends on the order of the syncs.

Clients speak to any node. Its *gateway* registers a session through the log and keeps one request
in flight on each of a few *lanes*. Every replica remembers each lane's last request and its
replies, so a retry is answered and not executed again. The head drops a retry while the original is still in progress. A node has one session at a time, which
bounds the table. A gateway whose session was replaced, or whose time runs out, says `UNKNOWN`. A
transaction is one request, and so one entry.

A connection has one batch of commands in flight, which keeps its order. Reads at the front of a pipeline go to the tail.
From the first write on, reads and writes travel together in one entry, and are executed in order when it is applied.
Such a read needs no lease, since its entry commits after the client sent it. If an entry's replies pass 512 KiB, every replica
stops at the same read, and the gateway submits the remaining commands as a new request.

A write that got `UNKNOWN` may still be on its way, so **its connection's next reads and writes are held** (`gateway/abandoned.rs`). They go on once
that request or a later one on its lane has been *answered*, or the session is known to be replaced. From then on every replica would pass over the write, since
a lane's sequence numbers only rise; and if it was executed, the tail has applied it. A held write is sent as that later request once the lane is idle.
A read goes to the tail, so for a held read the gateway sends an empty request, and another if that times out. It sends nothing for an idle connection. A held command gets `UNAVAILABLE` at its deadline.

Heartbeats decide only *when* to propose and *whom* to pick. They can be late or lost without harm. A node ignores one that seems
older than the last that it took from that peer: it has a lower promise, or the same promise and boot ID and an earlier clock.
That rule lapses after `silence_ms`, so a process that boots from an old disk is heard by then, or as soon as it learns of the latest chain.
Safety relies on them for one thing: a tail's report that it has left the chain (see the lease wait below).

### Reads (`protocol/lease.rs`, `reads.rs`)

**A read waits for a round of renewals that began after it arrived.** The tail asks every member whether it is still in the epoch, and answers
once all have said so. Only the very process that the chain names can say so, and only from memory. Every later quorum includes one of those machines, so no later chain
had been formed when the round began, and the tail's state holds every write that was acknowledged before the read. No clock enters that argument.
None could replace it: a machine that was frozen with all its clocks is in exactly the state of one that never stopped.

A round begins every 250 ms, or at once if a read is waiting and none is open. Once all have answered, the tail also holds a
lease for one second **from the sending** of the renewals. A new head waits until 1.6 s after the last of those answers.
That covers monotonic clocks running 1% fast or slow, with half a second to spare. Each process remembers across epochs when it last answered a renewal, and gives that age when it is sealed.
A lease rests on an answer from every member, given after the round began, and a sealed member gives no more. So the head takes the least age among
**the very processes** that the last chain names, and counts on from when that report arrived. With no such report it waits 1.6 s after freezing its quorum. It need not wait if
**the very process** that was the last chain's tail has told of a later promise, in its report or in a
heartbeat, and stops waiting as soon as it does. A lease lives in memory, so that promise ends it even if a stuck disk never saves it. Word from another process of that node proves nothing,
since it may be a spare while the old tail runs on. A quorum that only `recover` made one always waits in full, because its logs may lack the last chain.
The one exception is five nodes with empty logs, which found a new cluster.

Each answer also carries a wall time, which bounds that member's offset between two readings of the
tail's clock. The tail takes a lease only if all members' clocks are within 500 ms of each other. A `LEASE` read is refused
unless the tail holds a lease when the read arrives, and the read's own round grants one too.

A tail whose file says `never_frozen` answers `AUTO` and `LEASE` reads by the lease alone. It reads the value first, then both its clocks, and
does not answer if the lease has run out or the clocks disagree by more than 50 ms. An `AUTO` read then waits for a round. No node knows what
another's file says, so **the lease wait never depends on that line.**

The tail answers about a megabyte of a request, or as many keys as its disk has lately found in an eighth
of `request_timeout_ms`, where a long value counts as several. That number halves at each tick at which a lookup is overdue. The gateway asks again for the rest.
