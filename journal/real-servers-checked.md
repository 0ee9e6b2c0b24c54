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
