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

### Again, with default hunts

One hunt each, on an overloaded machine. A run is a checked seed or a short run.

| Promise | As it should be | With a planted mistake |
|---|---|---|
| PostgreSQL is serializable | 217 runs pass | Write skew in 3 runs, and a lost update in 2. Each shrinks to two transactions, in about 50 core-seconds |
| Its failover loses no row | 171 runs pass, once the standby has keepalives | Asynchronous: `lost item` in 3 runs |
| MariaDB is serializable | 123 runs pass | No sync: `incompatible order` in 3 runs |
| etcd's watches | 98 runs pass | `lost item` in 2 runs |
| beanstalkd | One of 595 runs loses jobs: see below | `lost item` in 3 runs |

The program that waits 8 s failed 628 of 1,955 short runs, and with no wait 743 of 1,971. That is 15% fewer.

## Fourteen systems with no workaround

The descriptions are in `examples/servers`. Each passed its run without faults at its first build. Seeds 0 to 49 had 5 s of faults and 6 s of calm, and each ran twice. No checked seed was a mismatch or `unsupported`.
Most ran before compiled code [was copied](linked-copies.md), and all on an overloaded machine.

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

### Default hunts, and what they found

The goal was a core-hour for each system. MariaDB, PostgreSQL, etcd, MongoDB and Valkey Sentinel had up to ten core-minutes, and Node, Python, SQLite, io_uring and the farm five.
MinIO, ZooKeeper and RabbitMQ had only their seeds. No run was a mismatch or `unsupported`. The verdicts are model-labelled.

| Short seeds, again | Checked | Failed | Core-seconds for each |
|---|--:|--:|--:|
| MinIO | 50 | 21 | 27 |
| ZooKeeper | **44**, then stopped | 31, all with one symptom | About 100 |
| RabbitMQ | **5**, then stopped | 1 | 210 or more |

Cost stopped the last two, and no missing call. Their own code is two thirds and a half of it. A first seed is three runs, and one of RabbitMQ takes 70 s.

The scripts in [`real-servers`](real-servers) use no simulator. They cut the power by copying a real file system's device after a kill.

| Finding | Cause | Verdict | Outside the simulator |
|---|---|---|---|
| MinIO loses a confirmed PUT | It syncs no directory after a rename. | Real | `minio.py`, on ext4, XFS and btrfs |
| MinIO denies an object, after crashes alone or just after its first start | Undoing a refused PUT deletes another node's part of the earlier object. | Real | `minio_undo.py` |
| The same, through a node that has just restarted | It reaches two drives, they lack a quorum, and it answers 404. | Probably real | Not tried |
| MinIO waits for ever to format its drives | Power losses on all nodes, seconds after the first start. Neither seed shows it with `names_keep_order`, on a later build. | POSIX allows it | Not reproduced on ext4 or btrfs |
| ZooKeeper: `No snapshot found` | A follower never syncs its first snapshot. | Real | `zookeeper.py`, on ext4 and XFS |
| beanstalkd loses confirmed jobs | It removes a log before it syncs the jobs that it moved. | Real | `beanstalkd.py`, on ext4 and XFS |
| MariaDB: `Found 1 prepared transactions` | A shutdown marks the binary log as closed before InnoDB has written its commits. One kill then does it. | Real | `mariadb.py shutdown` |
| MariaDB refuses a corrupted page, under 2 of 16 lucks of the old plan | Pages are written while a sync is under way, and a checkpoint follows with no further sync. It shrinks to two power losses. | Probably real | Not reproduced: `mariadb.py checkpoint` never saw that order in 40 rounds |
| MariaDB hangs at its start | Its plan passes under 60 other lucks, and 857 runs of a hunt did not show it. | Unknown | |
| RabbitMQ: `allocated more than 1024 MiB` | The simulator's own heap fills, in a run of 32 s with two restarts. What holds it was not traced. | Our mistake. Such a run is now `unsupported`. | |
| PostgreSQL: `lock file is empty` | A fault during its start. Its own hint says so. Two examples now remove the file. | Allowed | |
| PostgreSQL's standby never reconnects | The primary loses power while it connects, and it has no timeout. The examples now set keepalives. | Our description's mistake | |
| SQLite's `stale read` | After a kill it shows a commit that was never synced or confirmed, and a power loss undoes that. | Allowed | |
| Valkey Sentinel's `stale read` | A partition of two sentinels, long enough for a failover. Its replication is asynchronous. | Allowed | |

For SQLite and Valkey one plan each was shrunk and read.

**A wrong guess.** Once MinIO's lost PUT had been reproduced, all 19 stale reads seemed explained. But six of those seeds cut the power of at most one node. Their traces showed the
other two causes, in four seeds and in two. The other 13 cut the power of two nodes or more, and were not read one by one. One finding may stand for several bugs until it has been shrunk.

**Is the disk too harsh?** It may lose a rename although a later file was synced. `names.py` shows that ext4 and XFS keep such a rename, and that btrfs loses it.
So the default stays, and `names_keep_order = 1` gives the kinder disk. With it, 8 of 15 of MinIO's failing seeds still fail.

**A full heap blames no program.** An executable's own memory is counted apart, against its machine's 8 GiB. The build's heap of 1 GiB holds only what the simulator keeps, such as files.
So the driver now calls a run of executables that fills it `unsupported`, and the trial run gives the same advice. The driver decides this, since the allocator could only learn that it runs
executables when the first one starts. Tracing uses that heap too, so the two runs of a seed may stop at different events. As for `memory`, that is no mismatch.
It was tested with a C program that writes 1,100 MiB. RabbitMQ's plan (`real-servers/rabbitmq-memory.plan.json`) was [traced later](bugs/kt-45-what-fills-the-heap.md).
The cost: a program that writes files without end is now `unsupported` too, and no longer a finding.
