# The real host, and a cluster on one machine

Whatever the real host decides is code that the simulator never runs, so it should decide as little
as possible. The alternatives below were reasoned about, not built or measured.

## Choices

- **mio, not an async runtime.** A node is already an event handler, so tasks would only add a
  scheduler to feed it. Sends are queued and flushed once a turn, which batches them under load.
- **A thread for each running sync or job**, reused when idle. In a fixed pool a log's sync could
  wait behind checkpoints, and the chain would take the node for stalled.
- **A failed sync stays failed for that handle.** Linux reports a failed writeback once. Of two
  syncs at the same moment, the wrong one could otherwise hear of it.
- **`exit` ends the process at once.** That is the only sure way to give a handler, and jobs on other
  threads, no further effect. It is why the conformance suite starts real processes.
- **One connection for each direction between peers, and no resending.** There is no tie to break
  when both connect at once, and the protocol copes with loss anyway.
- **A client is still read from until it has 16 MiB unread.** redis-py sends a whole pipeline before
  it reads anything, so a small limit would deadlock it. A total (256 MiB then, now 128) bounds memory.

## Ports for peers

`chainkv cluster` is given five ports, and another cluster may have the next five. Ports picked by
the kernel can be taken while a node is down, unless the supervisor holds the sockets and passes
them on, and then its nodes would start differently from any others. So peers use the clients' port
numbers on 127.0.0.2, and each node is a plain `chainkv serve`.

## What real clients found

The conformance stories passed on both hosts at their first run. The surprises came from clients.

- redis-py wraps a pipeline in `MULTI` and `EXEC` by default. Refusing only those two would have run
  the commands between them and then reported failure. All of them were refused at first;
  transactions came [later](strangers-and-overload.md).
- redis-benchmark complains unless `CONFIG GET save` and `appendonly` are answered.
- A supervisor whose ports were taken would have asked another cluster for its status, and might
  have forced its recovery. This was seen on paper; the status now names the cluster.

## First figures

Five nodes and redis-benchmark on one shared 32-core machine, one disk, fsync on, default settings,
all load through the head. One run each.

| Load | SET/s | p99 | GET/s | p99 |
|---|--:|--:|--:|--:|
| 1 client | 830 | 1.6 ms | 8,900 | 0.14 ms |
| 50 clients (the default) | 18,600 | 3.7 ms | 84,900 | 0.9 ms |
| 256 clients, a million keys, 100 bytes | 39,400 | 10 ms | 97,700 | 2.0 ms |
| 50 clients, pipelines of 16, the same data | 149,800 | 36 ms | 502,800 | 4.8 ms |

Unpipelined GET is as fast as PING, so there the benchmark or the sockets are the limit. The nodes
then held 370 to 460 MiB each.

Under pipelined writes, killing the head or the tail stopped writes for 1.2 s, pausing a node for up
to 1.7 s, and killing all five for 1.9 s. A wiped node with a million keys was back in 7 s.
