# Promises checked on real servers

Single trials on a busy machine, with reference seeds from 0 and no shrinking. Each description is in `examples/`.

| Server | Promise | As it should be | With a planted mistake |
|---|---|---|---|
| MariaDB 10.11 | Serializable, fresh reads | 0 of 24 seeds | No sync at a commit: 4 of 6. `repeatable read`: `lost update` in 4 of 4 |
| PostgreSQL 15, with a failover | No confirmed row is lost | 0 of 30 | Asynchronous replication: `lost item` in 2 of 30 |
| beanstalkd 1.12 | At least once | 0 of 60 | No sync: `lost item` in 13 of 20 |
| etcd 3.4's watches | Exactly once, in order | 0 of 30 | The watcher resumes without its revision: 7 of 8 |

MariaDB was described from the manual alone, in 14 lines, and ran at the first try. A seed costs 3.9 core-seconds, since each installs the database.

The first client of beanstalkd failed 30 seeds of 30, through a bug of its own: writing to a text stream drops what Python has read ahead. Shrinking to no faults, and `explain`, showed that at once.

The failover's clients read only at the end. A primary that restarts shows commits which it never confirmed, so reads before a failover may see rows that even synchronous replication loses.

A program that waits 8 s before it serves failed 302 of 969 short runs, and with no wait 373.

## Fourteen systems with no workaround

The descriptions are in `examples/servers`. Each passed its run without faults at its first build. Seeds 0 to 49 had 5 s of faults and 6 s of calm, and each ran twice. No checked seed was a mismatch or `unsupported`.
Most ran before compiled code [was copied](linked-copies.md), and all on an overloaded machine. No system was hunted for a core-hour.

| System | Seeds checked | Failed | Core-seconds |
|---|--:|--:|--:|
| io_uring | 50 | 0 | 2 |
| `slow-start`, whose bug is planted | 50 | 20 | 2 |
| SQLite | 50 | 0 | 7 |
| The farm | 50 | 0 | 24 |
| Valkey Sentinel | 50 | 0 | 34 |
| Python asyncio | 50 | 0 | 37 |
| Node | 50 | 0 | 44 |
| MariaDB 10.11, two nodes | 50 | 0 | 44 |
| PostgreSQL 15, two nodes | 50 | 0 | 56 |
| etcd 3.4 | 50 | 0 | 120 |
| MongoDB 8.3.7 | 50 | 0 | 726 |
| MinIO | 50 | 25 | 1,042 |
| ZooKeeper, three nodes | **17**, then stopped | 10 | Not taken |
| RabbitMQ, three nodes | **0**, then stopped | | Over 80 for each of three runs |

None of these findings was reproduced outside the simulator, so none is claimed as a defect. The verdicts are model-labelled.

| Finding | What is known | Verdict |
|---|---|---|
| MariaDB refuses a corrupted page after power losses | The plan that first showed it now passes, since luck has shifted. With 60 other values of `luck` it fails 9 times, with whole sectors and no garbage. | Probably real |
| MariaDB hangs at its start | Its plan passes too, with a lengthened calm. So do 60 other values of `luck`. | Not seen again; cause unknown |
| ZooKeeper's `failed_start` | A node refuses to start with `No snapshot found, but there are log entries`. That fits a power loss which takes a snapshot that was never synced, and keeps the log that was. | Probably real |
| MinIO's `stale read`, in 23 seeds | In the one that was read, an object is read and then is gone. | Not sorted |
| MinIO's `no calls`, in 2 | For four minutes, each node waits for the others to format the drives. | Not sorted |
| Valkey Sentinel's `stale read`, in a short run | It was not examined. A failover may lose writes. | Probably allowed |
