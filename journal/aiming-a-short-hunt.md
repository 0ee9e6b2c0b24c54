# Aiming a short hunt of executables

## The problem

[The specialists for executables](the-first-core-seconds.md) had been measured alone, and their shares never in whole default hunts. So a temporary patch made the driver print the cost of every run.
The figures are from 32 hardware threads of an AMD EPYC, all busy, with one job and an empty corpus for each hunt. The causes of all these bugs were known.

## Where the time went

Percent of all core-seconds, in hunts that stop at their first failure.

| | etcd 3.5.1 | The ledger | chainkv | PostgreSQL 12.3 | SQLite |
|---|--:|--:|--:|--:|--:|
| Core-seconds in all | 806 | 830 | 2,607 | 566 | 300 |
| Random plans | 35 | 25 | 37 | 29 | 20 |
| The specialist that suits the bug | 12 | 4 | | 22 | 23 |
| Other short runs | 28 | 31 | 44 | 31 | 36 |
| Reference seeds | 5 | 6 | 11 | 10 | 11 |
| Sampled second runs | 1 | 2 | 2 | 2 | 2 |
| A failure's check | 5 | 13 | 2 | 1 | 1 |
| Its two runs for the rewriter | 12 | 18 | 3 | 1 | 3 |
| Its watch for a late set-up | 1 | 1 | 0 | 3 | 2 |

- **We had guessed that the watch for set-up was the largest fixed cost.** It is 2.5 core-seconds for etcd and 4 for the ledger, though 17 and 59 for the two PostgreSQLs. The run that watches for reads of code costs 20 for etcd and 12 for the ledger, at every first failure.
- **The opening of random plans never ended.** It halves after 30 runs, and a minute of etcd has no more than that. In one hunt 17 runs of 19 were random.
- **The short calm grew without need.** It grows by a fifth whenever a run must be made again with the whole calm, and it did the same when a run lengthened its own. That costs no retry. HashiCorp Raft's had gone from 1.9 s to 14.7 s after 14 runs.
- **A census cost as much as ten runs,** since it watched every node from its start to the end of the calm.

## What was changed

| Change | Its gain by itself |
|---|---|
| The opening halves after three runs. Kills at sites and random plans have larger shares, and the specialists that need thousands of runs have smaller ones. | With the first version of the shares, random plans fell from 47% of etcd's short runs to 21%. |
| A run that lengthens its own calm leaves the others' alone. | HashiCorp Raft's short runs cost 1.1 core-seconds, from 2.0 and rising, on a busy machine. |
| A census watches 2^25 steps of the nodes' first lives, and stops at the calm. | One census: etcd 7.6 to 5.4 core-seconds, PostgreSQL 3.8 to 1.9, on a busy machine. |
| Only its specialist and the seeds draw `access_stall`. | Not measured alone. With the two changes above, chainkv's runs cost 0.43 core-seconds, from 0.50. |
| Sites that use a writable shared mapping have a pool of their own, with the largest weight. | SQLite's stalls alone: two finds in 26 core-seconds, from one in 51. That is within the noise. |
| A failure's check leaves out the untraced second run, which only serves to reverse a handler's addresses. | One run of five, or none in a process that is new. |
| Stalls at sites and between accesses count as ordinary scheduling, and need no watch for set-up. | 17 core-seconds for PostgreSQL's write skew, and 3 for SQLite. |
| For a wrong answer, reads of code are watched for 2^23 accesses after each load, and not for 2^26 in each life. | That run costs 6 core-seconds for etcd, from 20 to 27, and 7 for the ledger, from 12. chainkv's stays at 6. |

The last was first done for every failure. But a program that checks its code after some work would then have been blamed for its own `abort`. A failed self-test does not give a wrong answer, so only those get the short watch.

## Whole hunts

These are core-seconds of search for each find, with the misses' time included and the confirmation left out. *First version* had the two designs that lost, and not the last shares, the pool of shared mappings or the short watch.
The last column ran on another machine of the same kind, and its ledger was compiled with its hooks. [The results](../docs/results.md#other-teams-bugs) have its single hunts.

| | Before | First version | Now |
|---|---|---|---|
| etcd 3.5.1 | 162, in 4 finds | 135, in 5 | 224, in 5 |
| The ledger's four | 51, in 11 | 44, in 11 | 68, in 9 |
| SQLite | 143, in 2 | 300, in 1 | 87, in 4 |
| PostgreSQL's write skew | 475, in 1 | 226, in 2 | 435, in 1 |
| PostgreSQL's index | 40, in 5 | 23, in 6 | 64, in 3 |
| Hunts of 60 core-seconds that find one of chainkv's sixteen | 11 of 48 | 12 of 48 | 26 of 96 |
| Confirming etcd's failure, and the ledger's | 37 and 25 | 38 and 19 | 27 and 19 |

**No gain in the search is shown, and the ledger may be worse.** With so few finds a figure is uncertain by a factor of two, and all the differences lie within that. We had expected twice the finds from ending the opening.
But random plans are the best search for most of these bugs, and they made 16 of the 66 failures in the last measurement with a quarter of the time. Kills at sites made 12 with a fifth. No division of the time among today's specialists can reach the goals. That needs a way to tell beforehand which stall is worth a restart.

The last release finds the ledger's stale read and its restarted leader in about 10 core-seconds, where later versions mostly need over 30. That is the first thing to trace.
In single hunts of 40 core-seconds beside the first two columns, it found only the restarted leader, at 38, and SQLite's bug, at 47.

## What lost

Both are in [the patch](aiming-a-short-hunt.patch).

| Design | Why we tried it | Result |
|---|---|---|
| Random plans whose every kill finds a thread stalled near storage | A restart is dear and a stall is free, so each kill could test two things. | One find of etcd's bug in 312 core-seconds of search, against four in 103 for `site_kills`. In whole hunts of several nodes it had a tenth of the short runs, and made 2 of 33 finds. |
| Longer plans where the start costs more than the work | A run of PostgreSQL with a Python client begins with 0.4 core-seconds. | It never lengthened a plan. The search counts events, since it must not read a clock, and a start has few. The most that it could have gained there is 1.5. |

Five times the load for chainkv's clients found 5 of the sixteen bugs in one trial each, against 9 finds in two trials each without. It was not kept.

## ZooKeeper

On a busy machine one random plan of three nodes cost 24 core-seconds, and another of about its size 11 with `-Xint`. That option is not the default, since the code under test would then never be compiled, and the simulator would have to know one runtime's options.
Over half of the time is the JVM's own code and what it generates, so no cheaper simulator reaches the goal of 5. [Kept starts](snapshots-of-executables.md) were not built.

## Found on the way

Every traced run of a system that speaks HTTP/2 ended as `nondeterminism (entropy)`, since the library that decodes headers makes a hash map. A failure's check is traced, so on Debian's etcd that false finding took the place of 8 of 19 real failures.
The decoder's tests never ran inside a build. Now one does.
