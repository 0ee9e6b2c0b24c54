# A healthy node stopped reading a pipeline for over five seconds

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** redis-py timed out while sending 120,000 short transactions, and sent them again until the first counters held 9.

**Cause.** The node read only 1 MiB ahead unless replies were stuck. TCP reopens a window in large steps, and slow commands took over 5 s for one.

**Fix.** A client that is pushed back, and gets under 4 MiB through in a second, is read up to its quota, a quarter of `client_bytes`. That ends once all clients hold three quarters.

**Beyond the quota** a slow pipeline still stood still. Its short replies fit in the client's kernel, so the node cannot tell a client that sends all first from one that streams and reads. It can tell what a repeat would do. After three seconds with under 2 MiB of progress:

| The connection has sent | Beyond its own quota | Within it, when all clients together have filled memory |
|---|---|---|
| Only reads, and writes with an ID | It waits | It waits |
| Also plain `SET` or `MSET` | The rest is refused | It waits, and a repeat may undo another client's later write |
| Any other write with no ID | The rest is refused | The node reads on, and refuses the largest pipeline if memory runs out |

To refuse every stalled client is simpler. But it refuses a ledger's own bulk transfers for no gain, and brings back [pipelines-8](pipelines-8-many-pipelines-are-refused.md), in which crowds of bulk loads were refused during a failover.

**Cost.** Slow bulk loads hold up to 32 MiB each, where they held 1 MiB. One that is longer than that, has no IDs, and gets through less than 0.7 MB a second now gets `UNAVAILABLE` for its rest.

**Tests.** `slow_pipelines_are_each_taken_in_up_to_their_quota` and the three that follow it, in `chainkv/fuzz/tests/hostile/long_pipelines.rs`.

**Plain `SET`s, later.** The table's middle row still let a repeat undo another client's write. A node with no room can only refuse a pipeline or leave it standing, so those are now refused like any other write with no ID. The stalled client is refused itself once clients hold three quarters, and no longer the largest, which might have been safe to repeat. The wait is now four seconds, for every kind of write.
We weighed spilling input to the disk, which only moves the limit and loads a disk that may be the cause. We also weighed holding back clients that have had nothing executed yet, but those would get no answer in time. The price is that a crowd of bulk loads with no IDs is refused down to as many as get 0.5 MB a second each.

With three seconds, the change brought pipelines-8 back. These are the writes that were refused, of about 13,600 of 60 KB, on real processes. Each figure is one run, on a busy machine, and each run took 5 to 7 s.

| Clients | Before | After three seconds | After four |
|---|--:|--:|--:|
| 200, with no fault | 0 | 1,712 | 0 |
| 200, while another node pauses twice for 2 s | 0 | 5,305 | 0 |
| 60, with the same pauses | 0 | 0 | 0 |

The first row only moves: a larger crowd or a slower node is still refused, even if its sends have in fact ended in the kernel's buffers. The node cannot see that.
