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
