# The first core-seconds of a hunt of executables

## The problem

A short run of executables costs 0.2 to 4 core-seconds, so a hunt of two core-minutes has between 30 and 500 of them. [Stalls at sites](stalls-at-sites.md) found their bugs alone, and default hunts still missed them.
So we counted where a hunt's time went, and which specialist found each bug.

`scripts/executable-builds` makes the builds. The figures are from 32 hardware threads of an AMD EPYC, all busy, unless they say otherwise. Each hunt had one job and an empty corpus.
**The causes of the bugs of etcd 3.5.1, SQLite, PostgreSQL and the ledger were known.** The shares were chosen from the tables below, which cover those and chainkv's. Debian's etcd and HashiCorp Raft served only to measure costs and going past.

## Where each bug was lost

| Bug | Stage | Evidence |
|---|---|---|
| SQLite | Its specialist had too few turns. | Sweeps were 16 of the first 100 runs. Alone, they need 12 to 14 core-seconds of search. |
| etcd 3.5.1 | The same, and then the confirmation. | Kills at sites alone need 40 core-seconds of search. Confirming the failure then took 33 to 51. |
| PostgreSQL's index race | A census, before the first run with slow threads. | With four specialists at equal shares, `site_stalls` took 42% of the time, at 20 core-seconds a run. Five of six finds were `slow_threads`', which had 6%. |
| PostgreSQL's write skew | No fault held a transaction open for long. | See below. |
| The ledger's unsynced log | Its specialist had too few turns. | `broken_promises` made all six finds, with 3% of the time. |
| chainkv's zoo | The description leaves code out. | Nine of the sixteen never showed in 600 core-seconds each. Four are bugs of leases, which only `never_frozen` turns on. The proofs of three more need settings that it does not vary. |

## What a census costs

It took about 40 ns for each access, and watched up to 2^27 of them in each life of a node. Most were those of a few long loops: a start, a garbage collector, the build of an index.
Now each thread has an allowance in each 134 ms. The second census also waits for 30 turns, and not for one.
Before, the first census took 5 core-seconds for HashiCorp Raft, 7 for etcd and 10 for PostgreSQL. Its only measurement since is in the table of etcd's kills below, where it is within the noise.

## Which stalls

Core-seconds of search for each find, with the specialist alone. SQLite's are from a busy shared machine.

| SQLite's lost commits | Finds | Cost |
|---|--:|--:|
| 40% of stalls go back to a site whose operand changed during a stall | 5 | 13 |
| 70% do | 11 | 22 |
| **None do** | 13 | 14 |
| All sorts of site weigh about the same | 13 | 12 |
| Shared sites weigh most | 14 | 12 |
| Up to four threads stop at once | 3 | 16 |

We had guessed that the language's runtime diluted the contested sites. With that left out they still gained nothing, so they are gone. No weighting is beyond the noise, and none comes near the first spike's 3.6.

| PostgreSQL's write skew | Finds | Cost |
|---|--:|--:|
| Slow threads | 1 | 506 |
| Stalls of 6 to 200 ms at any site, up to four at once | 4 | 137 |
| The same, of 100 to 500 ms | 7 | 132 |
| **The same, nearly all at I/O calls** | 5 | 65 |

A stall at an I/O call holds a request open while others come and go, which [a client's pace](pace.md) could not do. A quarter of the specialist's plans are now of that sort.

| etcd's skipped write | Finds | Cost |
|---|--:|--:|
| **One to three stalls for each kill** | 5 | 69 |
| The same, with the cheaper census | 7 | 40 |
| All sorts of site weigh about the same | 2 | 169 |
| Two to five stalls, and later kills | 2 | 169 |

A kill costs a restart, and about one in a hundred shows the bug. We found no way to tell beforehand which are worth it: another thread syncs during nearly every stall.

## Shares

These are the failures of each specialist when all had the same share. `random` also gets the turns of those that have nothing to work on.

| System | Core-seconds | Failures |
|---|--:|---|
| The ledger's four bugs | 3,900 | `random` 20, `broken_promises` 10, `extreme_settings` 4, `crash_points`, `blackouts` and `stale_reads` 3 each, `regroupings` 2, and three others one each |
| chainkv's sixteen | 7,700 | `extreme_settings` 4, `regroupings` 3, `rare_features`, `long_faults`, `unreliable_cluster` and `client_shapes` 2 each, and four others one each |

We had taken the early random plans for waste. With several nodes they are not: they found the ledger's restarted leader in six core-seconds. With one node they mostly keep it down, so they stop there after three runs.
The specialists for threads found none of these bugs, and took two to three times their share, since a watched access is charged too little.

So a system of one node has its own shares, in `reprise/programs/src/pack/one_node.toml`. Kills at a site and slow threads became specialists of their own, so that each has a share and a line in the report.

## Going past

On Debian's etcd two findings ended a third of the runs. Each such run is made about six more times to confirm it, and teaches the search nothing.

| Option | |
|---|---|
| Have the user give `--ignore` | It works, but only from the second hunt on. |
| Go past every failure from its first showing | Another bug with the same symptom would never be seen. |
| **Nine runs in ten go past a failure that has shown three times** | Built, for executables. A hunt with a base must judge each failure, and so never does it. |

In hunts of 100 core-seconds of three members, with a threshold of two, it made no difference: a third finding showed in 3 of 8 hunts, and in 2 of 8 without. The first few confirmations take a third of so short a hunt either way.
Its gain on longer hunts was not measured. A test shows that it finds a failure which is otherwise always hidden.

## What confirming a failure costs

A failing short run is made again with the whole calm, four more times to check it, and twice to see that the rewriter is not to blame. The first failure of a busy system also pays for 240 simulated seconds, to see whether `setup_complete` comes late.
That was 33 to 51 core-seconds for etcd, 20 to 45 for PostgreSQL and 6 for SQLite. That alone is most of the goals for the last two.

| Option | Why it was not built |
|---|---|
| Keep the short calm, since executables lengthen it themselves | Variations of the plan would have it too, and might fail a correct build. |
| Leave out one of the two traced runs | It saves an eighth, and weakens the check of determinism. |
| Cut the plan at its violation first | It would halve the cost, but shrinking does that anyway, and costs far more. |

## Starts

Keeping a process's image from before it first uses its data was not built. [An earlier trial](snapshots-of-executables.md) has what stands in the way: each life has its own clock, random bytes and disk from its first system calls on.
