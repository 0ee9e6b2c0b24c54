# Database failover, and disks that cannot be trusted

The farm must lose nothing acknowledged when its database's primary dies, and a member that returns
with an old or empty disk must catch up before it leads or votes. Patroni in strict synchronous mode
does the first. We doubted that it does the second, so `deploy/database/check` was run against it bare.

## What bare Patroni did

- **The primary, back at once with an old disk.** It still held the leader key, so it was promoted
  again, on a timeline that forked before what both standbys had. Without `pg_rewind` they refused to
  follow. With it they ended up stuck on the old log. Either way no commit got through in 240 s, and
  the primary was the one member that lacked the acknowledged commits.
- **The synchronous standby, back with an old disk as the primary dies.** The cluster never had two
  synchronous standbys again in 240 s.

Nothing on a disk says that it is old, and etcd's disk has the same trouble: a voter that forgets.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Patroni's `pre_promote` hook, comparing logs with the others | It guards promotion alone. etcd still votes on an old disk, and the record of who is synchronous is in etcd. |
| A counter kept in etcd and on the disk, to spot an old copy | A copy taken a second ago in the same run has the same counter. |
| Keep the copy, and replace it only when it cannot follow | Quicker restarts, but an old primary's crash recovery writes a second history on the same timeline, and each such case needs its own argument. |
| **Treat every start as an old disk** | |

So a member that starts joins etcd as a new learner and takes a new base backup, and only then runs
Patroni. With no primary it waits for all three, and the furthest log leads a new etcd. The prices: a
restart costs a copy of the database, and two members down at once need the third to be started too,
even empty. Commits wait for both standbys while both are there, so any one intact disk is then enough.

## Figures

Three or more runs of each story, with nine writers, three at each member, on one busy 32-core machine, with disks in memory. No story lost
an acknowledged commit, in any run. The longest pause in writes, over all runs:

| Story | Seconds |
|---|--:|
| The primary is killed | 20 to 26 |
| It is frozen, and returns | 22 to 29 |
| It is cut off, and returns | 22 to 27 |
| It is back at once with an old or an empty disk | 19 to 26 |
| Its PostgreSQL, Patroni and etcd are killed, one after another | 20 once, and 71 to 80 five times |
| A standby is frozen | 9 to 10 |
| The only synchronous standby gets an old disk as the primary dies, for 35 s | 61 to 64 |
| All lose power; the only current disk is back 25 s late | 33 to 43 |
| All lose power after a failover | 19 to 26 |
| The primary's disk fills | 3 |
| Every disk is full for 20 s | 29 to 33 |

A real farm ran on it too, with its members on a real disk and four workers under Slurm. The primary came
back once with an old disk and once with none. Every seed had one result, and the 264 failing seeds of
the 20,000 that spanned the second failover were those of a local hunt.

The long pauses are a second fault within seconds of the first. After PostgreSQL restarts, Patroni names
no standby as synchronous until they reconnect. If the primary dies just then, none may be promoted, and
a cold start follows after 60 s.

The 20 to 30 s is Patroni's shortest leader lease, 20 s. A restarted primary could give up its own key
at once, but it cannot know that its former self is dead.

## Wrong guesses

- The story of a primary that is cut off could not fail at first. It reconnected after 2,000 more
  commits, and a primary wrongly set to `synchronous_commit = local` supplied those by itself. It now
  waits for a successor, and that setting loses 110,964 of 357,475 acknowledged commits.
- Two mistakes were found by reading. Dumping one log file misses a last commit that runs into the
  next file. And a limit of 60 s without a primary would have restarted a long recovery for ever.
- After all three were frozen for two minutes, a member gave up at its first look for a primary, since it
  counted the frozen time as time without one. That cost a needless copy, and it now counts from that look.
- A full disk need not stop PostgreSQL: it can fail every write while Patroni sees it as healthy.
  So the member watches its free space, and leaves.

## Hangs

Patroni watches PostgreSQL, and nothing watched Patroni. We wrote four stories first, and ran them on
the member as it was. Each figure is from one run, on a crowded machine.

| Story | Before | With `watch.py`: longest pause, whole again |
|---|---|---|
| Patroni is frozen while it leads | Held: its key lapses | 2 s, 52 s |
| Its main loop hangs, and its port still answers | No standby took over. The same member led again after a cold start | 32 s, 58 s |
| PostgreSQL takes no new connections | Still so after 240 s | 20 s, 61 s |
| PostgreSQL is killed and never reaped | No commit in 240 s. Patroni went on saying that it was primary | 51 s, 72 s |

A member now kills both once Patroni's `/liveness`, or a new connection to PostgreSQL, has failed for
30 s. Reaping orphans in the member would have cured only the last row.

The last row first took 110 s. The standbys took a dead primary for their own failure to follow, and
threw themselves out of the running. A copy is now blamed only while the primary says where its log ends.

## The audit's three fixes

Each test was seen to fail with its fix taken out.

| Fix | Test |
|---|---|
| A copy still being made counted as a standby | `both_standbys_are_copies_still_being_made`: without the fix, 21 commits were acknowledged on one disk |
| A Patroni that hung once deposed had two minutes | `patroni_hangs_after_it_is_deposed`. The watch for hangs covers it too, so both were taken out |
| A diverged copy that streams passed for healthy | `check/test_watch.py`, on scripted sightings. No story forces that timing on real processes |

## Locking etcd

Whoever could reach etcd could name the primary. Its passwords guard only the clients' port, and the
peers' port takes any vote. Certificates guard both, but if the operator had to supply them they would be
optional, and would expire. So each member makes the same key from the administrator's password. The
price is that a stranger sees the public key and can try passwords against it, at one scrypt each.

`cryptography` comes from Debian: pip's newest, laid over Debian's pyOpenSSL, kept Patroni from starting.
