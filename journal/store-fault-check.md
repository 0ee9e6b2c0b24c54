# The store's fault check, after its last fix

**Problem.** The earlier fault runs on real machines preceded the store's last fix, `0eecbd9`. This check ran
`ead302b`, which contains that fix. It found no broken promise.

**Method.** Five 4-core virtual machines with fsync and TLS held 6 million keys, and a sixth machine ran
`chainkv-load run --keys 6000000 --transfers 1000 --read-all`: 60,000 operations a second, 40% of them writes, on 200 connections.
Three runs lasted 520, 445 and 114 s. The third covered the heads and tails that the second had missed, because roles
move after a fault. No run was repeated or discarded, besides a rehearsal that also passed.

| Promise | What the record shows |
|---|---|
| An acknowledged write survives, and reads are linearizable | 82.8 million operations are linearizable, including a read of every key after each run. |
| A lease is not used when clocks disagree | The tail had no lease during each of three clock steps, and reads went on. |
| A transfer with an ID pays once, and repeats its answer | Every balance is exact after 990,912 transfers and 1,998 retried commands. |
| A connection keeps its order | None of 904,600 reads that followed a write of the same key in a pipeline was out of order. |
| A running node answers within 4.75 s | Only paused nodes and nodes without power took longer. |
| One failure stops writes for 4 s at most | The longest stop was 3.10 s. Throughput was below 80% for 3 s at most. |
| A slow node is out within 5 s, and rejoins without flapping | It was out within 2.9 s in all six trials, and rejoined once. |
| The chain never changes without a fault | Each of 79 changes followed a fault or a node's return. The longest time without faults was only 45 s. |
| A rolling restart fails no request to another node | None failed. About 800 sent to each stopping node did, as its connections closed. |
| An interrupted rebuild resumes | Killed at 202, 420 and 643 MB, it resumed at 202, 406 and 643 MB. |
| A backup taken under load restores | The sums were intact and every key was present. A transfer made just before the backup was there, and did not pay again. |
| A damaged backup is refused | A flipped bit, a short file and a missing file were each refused, and left the directory empty. |

The longest time without an acknowledged write, in seconds. A dash means under 0.5 s.

| Fault | Head | Tail |
|---|--:|--:|
| SIGKILL | 1.11 | 2.80 |
| Power loss | 1.39 | 2.82 |
| Pause | 1.12 | 3.10 |
| Partition from the other nodes | 0.94 | 2.99 |
| One-way partition: it cannot send | 1.08 | 2.57 |
| One-way partition: it cannot receive | not run | 3.02 |
| Empty disk | 0.89 | 0.96 |
| A copy of its disk from five minutes before | 0.95 | 2.76 |
| A disk held to 10 operations a second | 0.75 | 0.76 |
| A link with 100 to 150 ms of delay and 5% loss | - | - |
| A clock step: 30 s at the head, 5 s each way at the tail | - | - |
| A pause, with the clock stepped back by its length | not run | 2.63 |
| SIGTERM | - | - |

Faults of a middle node, including a rollback of its disk by a few seconds, stopped writes for 1.50 s at most.
After a power loss of all five, restarted 2.3 s later, writes had stopped for 6.94 s. `chainkv-audit --seconds 120 --seed 3064294890`
also passed, which covers the other commands and read modes, and overlapping faults, on one machine.

**The judge can fail.** It rejected a record with one forged stale read, and a record with one forged lost write.

**Noticed and left.**
- `chainkv-load` accepted a record in which a read returned a write from later in its own pipeline, because it treats a
  pipeline's operations as concurrent. The figure for order above comes from a separate program, which rejected that record and is not in the repository.
- A rebuild's total in `chainkv status` is the size of the sender's file. It moved between 1.1 and 2.3 GB during one
  rebuild, and just after a restart it equals the bytes copied, so the rebuild briefly looks complete.

**Not checked.** 3 GiB of data, a full disk, memory pressure, an upgrade between versions, the expiry of transfer IDs, and the
[open bugs](bugs/early-bugs.md) that the simulator has found.
