# Strangers, floods and what clients can cost

A node had no password, no TLS and no metrics. Each client was bounded, but 4,096 of them with a
megabyte each were not. Figures come from one 32-core machine with a load average of 50 to 90, so
times are rough. Alternatives without figures were reasoned about, not built.

## Choices

- **TLS in the host, passwords in the node.** Encryption decides nothing, and the conformance stories
  run over it unchanged. Plaintext stays in the output queue until its record has left, so every
  existing bound holds with TLS too.
- **A peer is known by its number.** Its certificate names `node2.CLUSTER.chainkv.internal`, so one
  node cannot speak as another, and a move changes nobody else's certificate.
- **Peers' addresses are read again every two seconds.** A rolling restart would take a second node
  from a cluster that has just lost one.
- **Certificates do not expire.** A stepped clock is a fault that the store should survive. The price
  is that a stolen key means new keys for all.
- **Metrics on the clients' port.** A port of their own would need its own TLS and limits, and
  `chainkv cluster` has only five. Latency is timed from the first scrape on, because every reading
  of the clock is a cost, and a place for a fault, in every simulated run.
- **Transactions after all.** redis-py's plain `pipeline()` is one, and a log entry was atomic already.
  Replicas keep a request's replies for retries, so what a transaction may read is capped.
- **A timeout of 4.25 s, not 5.** redis-py 8 gives up after 5 s and sends the command again, up to ten
  times, so it would never have seen `UNKNOWN`. A request also used to take the latest deadline of its
  commands, which could double the wait. The earliest would have turned young commands into `UNKNOWN`,
  so a request now gathers only commands whose deadlines lie within a tick.

## What TLS costs

redis-benchmark through one node, 40% writes of 100 bytes. Microseconds of CPU for an operation, in
two runs each.

| | That node, plain | With TLS | All five, plain | With TLS |
|---|--:|--:|--:|--:|
| No pipelining | 15.2, 13.0 | 17.8, 24.5 | 33.0, 36.4 | 38.2, 58.6 |
| Pipelines of 16 | 2.3, 2.6 | 2.9, 3.1 | 8.6, 10.1 | 9.3, 10.4 |

## Floods

Each ran against a nearly empty cluster with TLS, while one well-behaved client counted with `INCR`.

| Flood | Greatest memory of a node | That client's longest wait |
|---|--:|--:|
| 12,000 silent connections | 19 MiB | 0.07 s |
| 4,000 unfinished handshakes | 49 MiB | 0.07 s |
| 12,000 connections of random bytes, to both ports | 19 MiB | 0.03 s |
| 4,000 unfinished requests of a megabyte | 238 MiB | 0.1 s |
| 1,000 clients with endless pipelines | 150 MiB | 1.2 s |
| 1,000 clients writing a megabyte at a time | 218 to 413 MiB | 1.4 to 3.5 s |
| 400 clients that ask for long values and never read | 561 MiB at first, then 198 and 245 | 0.1 to 0.45 s |
| 240 such clients, with `MGET` of 4 MiB, through all nodes | 330 to 430 MiB | 0.5 to 0.6 s |

The last took four attempts. At first a request could bring back 32 MiB, the tail missed its
heartbeats, and the chain changed again and again.

1. The tail answers about a megabyte, and the gateway queues the rest again. One command may read
   4 MiB. With `MGET`s of just that size the chain still changed 4 times.
2. I blamed the number of lanes, and allowed one after a long answer: 5 to 7 changes. The guess was
   wrong. The tail's own clients are served with no network in between, so one handler could run through
   their whole backlog, and a client that had been cut off looked like one that read promptly.
3. Mending that, with a ration for each tick, gave 0 and 3 changes. A gateway learns that answers are
   long only from the first, and all five can send their first at once.
4. The tail has a ration of its own, and drops reads beyond it: no change in three runs.

On nodes that already held about 500 MiB, the four floods that cost most memory reached 649 MiB.
Filling them showed an overload that is not mended here: under flat-out pipelined writes a
checkpoint took over six seconds, commits stopped, and the chain changed.

The floods kept nodes alive, but 100 clients with long reads still starved a short one through the same
node, since the rest of a long run went back to the front of the queue. Sending it to the back would
still put a megabyte of each such client ahead of a `GET`. So a client whose last answer was long now waits in a
queue of its own, which gets every other request, and short reads have 8 MiB a tick beyond the
ration. Floods through several nodes can still use up the tail's own ration, and short reads then wait for a retry.

## Fuzzing

The fuzzer runs five real replicas in memory, so a client's bytes go all the way to execution.
Checksums are added after mutation, or nothing would get past them. The fixed mutations found at
once that a batch with a true checksum and a falling epoch crashed recovery at every boot; it now
counts as damage. Node numbers out of range and empty chains were seen while writing the peer
target, and no longer decode. After that libFuzzer found nothing in ten minutes for each target:
2.2 million inputs from clients, 18.9 million messages and 274,000 logs.

The real host's framing between peers is fuzzed over real sockets, by 2,000 fixed mutations whose
outcome a model predicts. That is not guided by coverage, and it found nothing.

## A full disk

It still ends the process. Going on would need room reserved for promises, and a second way to run.
Five nodes on one 40 MB file system filled it; with more room they served again unasked, and all
414 acknowledged writes were there. A test now does the like with a limit on the size of files.

## redis-benchmark's defaults

Its default suite needs lists, sets, hashes and sorted sets, and it exits at the first error. Answering
those commands without doing them would be a lie, and doing them would be another store. So the error
for `LPUSH` says which flag to give.
