# The store on five machines

## The question

On five machines with their own disks, does the store hold 60,000 operations a second, fail over as quickly as on one machine, and lose nothing when their power is cut?

One machine cannot tell. There all five nodes share a disk and a kernel, a killed node's connections close at once, and a kill leaves the page cache whole.
The smallest cluster that answers it has five servers of four cores, and one machine for the clients.

## The set-up

The server was that of 09a5e8e3, with the files that `chainkv init` writes, so with TLS and default settings. Each node's file and seat were on the disk that loses its unsynced writes in a power cut.
The machines were virtual AMD EPYCs on shared hosts. Their network is a tunnel, which took about half a core of each server, as much as the node's event loop. The cluster was held for 13 minutes, which is 5.9 core-hours.

`chainkv-load run --keys 5000000 --transfers 1000` made the load and judged it. It reports only outages of half a second or more, so a second program kept one `INCR` under way at each node, and listed each time in which none was acknowledged.

## The answer

It holds the rate, and loses nothing. It fails over more slowly than on one machine: a median of 0.22 s, where one machine takes 0.15.

| Run | Seconds | Median, ms | p99, ms | Operations that failed |
|---|--:|--:|--:|--:|
| Steady, with the slow machine | 40 | 101 | 921 | 0 |
| The same | 30 | 48 | 643 | 0 |
| That machine is destroyed, and an empty one takes its place | 84 | 16 | 233 | 879 |
| Steady | 30 | 24 | 73 | 0 |
| Steady | 30 | 17 | 49 | 0 |
| Steady | 30 | 18 | 121 | 0 |
| Nine failures of one node | 136 | 26 | 389 | 5,971 of 8.2 million |
| Seven power cuts of all five | 125 | 30 | Failed | 301,064 of 7.5 million |

Every run was linearizable, and every balance was exact, with 5,346 commands retried in all.

**A slow machine sets the pace.** In the second run `top` showed that one machine's host took 42% of its processor time, and its syncs had a p99 of 92 ms against 5 to 8 on the others. It was presumably slow in the first run too.
The chain dropped it three times in two minutes, and took it back after 13, 22 and 2 s. It stayed a member for 15 s or more each time, and latency was several times higher meanwhile. Why it took so long to drop was not traced.
The machine was replaced before the other runs, which flatters them: a user with such a machine has the first two rows until someone replaces it.

| Failure | Head | Middle | Tail |
|---|--:|--:|--:|
| Power cut | 0.164 | 0.557 | 0.206 |
| Pause | 0.231, 0.298 | 0.192 | |
| Cut off from its peers | | 0.171, 0.215 | 0.294 |

Those are seconds without an acknowledged write. A node's return also stopped writes, for up to 0.27 s. For about 13 s of that run the hosts seemed to be contended again, with gaps of 0.1 s and no change of chain. In the gap of 0.557 s, the failure was noticed as quickly as ever, but the three members behind the lost one all took 350 ms to copy the head's last entries. That was not traced further.

## The power cuts

A file that had been overwritten and not synced had its old contents on all five machines after the first cut, so the cuts did drop unsynced writes.

| Cut | Seconds without a write, of which two passed before the nodes were started |
|---|--:|
| Plain, twice | 5.4, 5.0 |
| One cut, and another a second after the nodes had started | 7.9 for both |
| Two nodes lost their power first, so the last chain had three members | 5.0 |
| One data directory was deleted before the start | 5.7 |
| Eleven seconds later, before that node had rejoined | 6.0 |

None needed an operator. Half of the three seconds is the lease wait of 1.6 s, which a quorum with no process of the last chain always makes. Afterwards all five million keys were read back, and 12.4 million operations were judged.

## Not tried

The data fitted in memory, no older version ran for comparison, and no cut tore a block.
