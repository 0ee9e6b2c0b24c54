# Results

[The first part](#what-the-audits-fixes-cost) is of the fixes that followed the audit, and so are the three sections after it. All else was measured before them.
[The second](#the-frozen-build) is of one frozen build, commit 71bb675, whose optimised chainkv build has the ID `d021185bddb2`. One fix to the simulator followed, in 057a22a
([below](#the-clean-store)). It left the traces of 600 reference seeds unchanged; the tests and the audits of the tester and the farm were run again after it, and the other measurements were not.
[The third part](#from-earlier-commits) has what was not measured again. "First version" means 355af21. *Held-out* bugs are those that the design never saw.
The machines were shared, and their processors differ by up to a factor of two. [The journal](../README.md) has the methods and the failed attempts.

## What the audit's fixes cost

3b9bb35 and 3363982 ran in turn, three times each, on one otherwise idle 32-core machine. A few smaller fixes followed, and were not measured.
The store had five nodes on loopback and no TLS. At 60,000 operations a second it had a million keys, every run was linearizable, and the chain did not change.

| | 3b9bb35 | 3363982 |
|---|--:|--:|
| A lone read's median, through each node | 0.02 to 0.19 ms | 0.22 to 0.64 ms |
| p99 at 60,000 operations a second, for 15 s | 30.4, 31.6, 23.0 ms | 22.6, 23.0, 28.0 ms |
| Values of 50 kB that 20 clients write, in MB/s | 169, 172, 177 | 141, 196, 147 |
| Pause in one client's writes: the head is killed and restarted | 0.7, 0.6, 0.6 s | 0.8, 0.7, 0.7 s |
| The tail is killed and restarted | 0.6, 0.9, 0.8 s | 1.4, 1.5, 1.4 s |
| The head is paused | 1.1, 1.2, 1.0 s | 1.1, 1.0, 1.0 s |
| A middle node is paused | 1.2, 1.4, 1.3 s | 1.4, 1.0, 1.1 s |
| The tail is paused | 2.8, 2.9, 2.8 s | 1.5, 1.5, 1.4 s |
| CPU for a checked seed, over 1,000 reference seeds on 16 cores | 0.76, 0.73, 0.72 s | 1.16, 1.05, 1.32 s |
| The slowest single run among them, on 30 cores | 1.1, 1.0, 1.1 s | **3.1, 2.9, 2.9 s** |

A read now waits for a round of messages. A restarted tail no longer ends the wait for its lease, but that wait is counted from the last renewal. A run starts again when a kill falls
inside a wait, which probably explains the slowest ones. They miss the goal of two seconds, and that is [a known issue](../../docs/known-issues.md).

13a8eccd, which has the fixes for narrow links, was compared with 3b9bb35 in the same way. The store again had a million keys, was linearizable, and kept its chain.
The farm's figures are from `cargo run --release -p reprise-farm --example load -- --workers 500 --seconds 30 --rollout 0`, in which fake workers report 980 failures a second.
The farm's sharing of cores has changed since.

| | 3b9bb35 | 13a8eccd |
|---|--:|--:|
| p99 at 60,000 operations a second, for 15 s | 40.0, 30.6, 29.5 ms | 30.1, 38.2, 39.3 ms |
| Beyond saturation: the longest wait, when 600,000 a second are offered for 8 s | 1.8, 2.0, 0.8 s | 2.3, 1.9, 2.5 s |
| The coordinators' CPU, in cores | 0.38, 0.38, 0.38 | 0.40, 0.39, 0.37 |
| The share of the time for which the database's lock is held | 14, 14, 14% | 18, 18, 16% |
| p99 of a worker's request | 234, 232, 235 ms | 254, 246, 245 ms |
| Bytes stored for each failure | 372, 354, 388 | 440, 447, 454 |

On c827c2f3 a run starts again only once for all the kills of an instant. Each version checked the same 1,000 fresh reference seeds on 16 cores, and none failed.

| | 3b9bb35 | c827c2f3 |
|---|--:|--:|
| CPU for a checked seed | 0.78, 0.65, 0.58 s | 1.21, 0.99, 0.97 s |
| The slowest single run | 1.27, 1.25, 1.07 s | **2.14, 2.09**, 1.66 s |

53d01b71 has nearly all of the last fixes. The store had a million keys, and also made 1,000 transfers a second; every balance was exact. Each version checked the same 400 fresh seeds on 16 cores, and none failed.

| | 3b9bb35 | 53d01b71 |
|---|--:|--:|
| Median at 60,000 operations a second, for 15 s | 3.0, 3.0, 2.9 ms | 3.4, 3.5, 2.9 ms |
| p99 | 38.4, 25.4, 29.4 ms | 22.7, 26.1, 24.9 ms |
| CPU for a checked seed | 0.67, 0.69, 0.58 s | 1.35, 1.25, 1.19 s |
| The slowest single run | 0.86, 0.71, 0.75 s | 1.87, 1.71, 1.52 s |

Other costs were seen only on a busy machine, in one or two runs. Writes of 1 MB over links of 20 ms became about a fifth slower. An executable's loops now count their turns, and its generated code is checked:
against ed49ed1e, a seed takes about 1.4 times as long for Redis, three times for Java, and five times for a Node script that computes.
While a node catches up, writes may be held to as little as a sixteenth of their rate; that is the rule, and not a measurement.
[The changelog](../../CHANGELOG.md) has the new formats and protocols, and how to upgrade.

## The clean store and the zoo, after the audit's fixes

On c5e7e733, **20,000 fresh reference seeds passed**, from 7085091244 on. On that overloaded machine a checked seed cost 0.85 s, and the slowest run 3.6 s. One later fix changed the store, on a path that simulated clients do not take.

A guided hunt of that build made 227,103 short runs in 1.6 core-hours, short of the goal of two. **Nine failed**, as one finding of `liveness`: the known issue [review-493](../bugs/review-493-one-recovered-disk-is-left.md).
Only its shrunk example was traced. No run lost a write or gave a wrong answer.

All 111 of the zoo's plans fail with their patches and pass without, the store's with the code of c5e7e733. On df7d6e28, one hunt of 120 core-seconds for each of eight lease bugs found five.
It missed `other-boot-means-tail-left`, `slow-links-stop-all-reads` and `tail-drift-hides-skew`. The other bugs were not hunted again.

## Grouping and verifying, after the audit's fixes

Both were run once with the driver of ed49ed1e, on an overloaded machine, and only on held-out bugs. `verify` and the symptoms of crashes have changed since: `verify` is now `inconclusive` while any recorded failure cannot run to its end, so it may say `fixed` less often. Each part was chosen before its results were seen.

**Grouping** (`cargo xtask grouping --mixes 7,8,10,11`). Four mixes of 3 to 5 bugs, in raft and OmniPaxos. There was no time for the two held-out mixes of chainkv,
which [lost the most `known` labels](../one-finding-for-each-symptom.md) when they were last measured. Nothing got worse on these four.

| | 3b9bb35 | ed49ed1e |
|---|--:|--:|
| Symptoms that the list hid | 0 of 18 | 0 of 18 |
| Bugs never shown, when fixing the top finding and hunting again | 0 | 0 |
| Bugs visible in the first list | 11 of 18 | 11 of 18 |
| Findings for each visible bug | 1.6 | 1.6 |
| Findings that stay `known` after an edit that shifts every run | 17 of 18 | 17 of 18 |
| Findings called `known` under a fixed bug's ID | 2 of 27 | 2 of 27 |

**Verifying** (`cargo xtask bench-verify --half held-out`, and `--suite omnipaxos`). Of the 30 held-out bugs, 28 were measured; for the other two, no hunt found a failure and the written plan passed.
After an edit that only shifts the schedule, `verify` said `not_fixed` for all 28. After the real fix it said `fixed` for 26, and `inconclusive` for two; 7cb9607 said `fixed` for 25 of the 30.
The 21 bugs that were used in development were not measured again. A `fixed` for chainkv or raft cost a median of 64 core-seconds, and at most 199. That is dearer than
[the 35 of 7cb9607](../three-verdicts.md), but the machine and the set of bugs differ. Seeds now run twice.

## Executables, after the audit's fixes

On 4f210fdd, the five examples ran 2,546 fresh seeds, with no `unsupported` result and no mismatch. Redis, RocksDB and etcd still fail after a power loss, and all ten plans in `examples/published` still show their failures.
[No finding was withdrawn](../findings-on-the-corrected-simulator.md). The hunts of the published engines were not repeated.

## The frozen build

### Time to the first finding

The five dearest held-out bugs, from an empty corpus, with only clients' checks (`cargo xtask search-cost waits zoo/held-out/waits.jsonl --label shared`).
**256 and 1,000 cores were not run.**

![Seconds to the first finding on 1, 8 and 64 cores](waits.svg)

| Seconds, for each trial | 1 core | 8 cores | 64 cores | 64, each with its own corpus |
|---|--:|--:|--:|--:|
| `peer-boot-never-updated` | 422, 596, 766 | 30 to 255 | 11, 19, 22 | 16, 23, 30 |
| `read-cache-survives-snapshot` | 4 to 515 | 3 to 56 | 2, 3, 9 | 3, 8, 12 |
| `read-joins-open-round` | 7 to 230 | 5 to 22 | 5, 6, 8 | 3, 3, 4 |
| `snapshot-keeps-first-version` | 112 to 1,215 | 24 to 191 | 10, 16, 19 | 7, 8, 44 |
| `trimmed-fetch-stays-under-way` | 101 to 1,560 | 10 to 170 | 11, 12, 24 | 11, 11, 12 |
| Geometric mean of the bugs' means | 303 | 40 | 10.4 | 10.3 |
| Share of linear | | 94% | 46% | 46% |

The goal is half of linear wherever the ideal wait is over 30 s. That covers four bugs at 8 cores, and all four meet it. At 64 cores no ideal wait is that long, and the fixed delay is 1 to 5 s.
The trials are few: the first three at 8 cores gave 23 s, and all nine gave 40 ([details](../waiting-for-the-first-finding.md)).

During the trials on 64 cores, the coordinator used 0.13 of a core and 138 MiB, and PostgreSQL 0.09 of a core. The lock that every write takes was held 19% of the time.
With fake workers that run nothing, on one machine, two coordinators used 0.24 of a core for 1,000 workers and 0.66 for 3,000. The lock was held 6% and 14% of the time,
and the p99 of a worker's request was 0.2 and 2.1 s (`cargo run --release -p reprise-farm --example load -- --coordinators 2 --users 4 --failing-users 0`).

**At 10,000 workers** that lock should give way first. This is extrapolation. The figures above lead to about 45% with four users and a local database, and the first version's real farm of 1,000 workers led to nearly 100%.
More coordinators do not help with the lock. Sending each new build to every worker comes next, and does yield to more coordinators.

### The farm under faults

Twenty one-core workers on their own machines ran 23 campaigns for 150 s: chainkv with two planted bugs, Redis as an executable, and the clean store. Two workers' machines were destroyed, and each of the two
coordinators lost power in turn. A proxy recorded every call (`tests/acceptance/many-machines/run`).

- All 2,743 acknowledged results of seeds, and all 1,219 failing short runs that workers sent, were recorded exactly once.
- The four complete hunts had the same failing seeds as undisturbed local hunts: 32 of 300 for chainkv, and 17 of 300 for Redis.
- All 23 shrunk findings replayed byte for byte on another machine.

### The clean store

A farm on one machine checked **71,216 reference seeds**, and made 3.3 million short runs in **9.2 guided core-hours**. The goals of 2 million seeds and 100 guided core-hours were missed by far,
so this rules out only failures that are more common than about one seed in 24,000. No two runs of a plan differed, and no seed failed.

One short run failed. It was a false alarm, caused by [a mistake in the simulator](../bugs/early-bugs.md#mistakes-in-the-test-itself) that 057a22a fixes. Its plan is kept as a regression test.

A checked reference seed cost 0.46 s of CPU there. On an older processor it cost 790, 823 and 828 ms, against the first version's 522, 559 and 560: **1.47 times as much.**
Each version has its own store, checks and profile.

### The audit

Reviewers who had written none of the code listed 193 promises, and checked 180 from outside, under load and faults. On 7087121, 29 failed. On the frozen build **8 still fail**
([each is listed](../auditing-the-frozen-build.md#what-still-fails)). A last run showed a ninth: `explain` refused one failing short run with an error. The store's part recorded 1.5 million operations through kills, pauses, partitions, power cuts, old and empty disks,
retried transfers and backups. No acknowledged write was lost, no read was stale, and no transfer was paid twice. One failure stopped writes for 3.0 s at most, except for a node that lost 30% of its packets,
which stopped them for 4.7 s. That was STORE-4 in [the later audit](README.md), which found much more, including lost writes.

### Executables

`cargo xtask executables --seeds 1000`, on a busy machine. No two runs of a seed differed.

| Example | Checked seeds | CPU a seed | Failed |
|---|--:|--:|---|
| chainkv | 1,000 | 238 ms | 0 |
| tokio and gRPC | 1,000 | 63 ms | 0 |
| RocksDB | 1,000 | 186 ms | 3 refusals to start |
| Redis | 1,000 | 272 ms | 53 refusals to start, and 5 violations of linearizability |
| etcd | 100 | 4.6 s | 0 |

These costs are 1.5 to 1.9 times those of 215f35a, on other machines. Those two were not timed side by side. Redis was, against 7087121, and cost the same.

### The store's speed

Five nodes and `chainkv-load` on one 32-core machine, with a million keys and without TLS, alternating with 7087121. Every run was linearizable.

| | 7087121 | The frozen build |
|---|--:|--:|
| p99 at 60,000 operations a second, for 15 s | 38, 44 and 45 ms | 32, 34 and 44 ms |
| Saturation, in thousands a second | 249 (short of CPU), 464 and 497 | 431, 452 and 463 |

## From earlier commits

### Search

The cost of a find with only clients' checks, on 30 held-out bugs (`cargo xtask search-cost`, ad0b8ad). Figures are geometric means in core-seconds, with five trials a bug.

| | First version's `--guided` | Default hunt | With a corpus from one core-hour |
|---|--:|--:|--:|
| All 30 | 241 | 50 | 32 |
| chainkv, 14 | 162 | 96 | 51 |
| raft, 7 | 161 | 25 | 14 |
| omnipaxos, 9 | 611 | 31 | 30 |

The gain of 4.8 from cold meets the goal of 3, and the gain of 7.5 with a corpus misses the goal of 10. Without the four bugs that gained most, the gains are 2.1 and 3.7.
Five bugs got dearer, and two were never found ([details](../held-out-bugs.md)).

**Speed** (826463b). A checked reference seed cost 15 to 20 times a bare event loop's run of a toy workload; the goal is 8. With 2, 4 and 8 times the operations and keys it cost
1.9, 4.9 and 14 times as much, mostly in redb. On the toy workload, handlers ran 4 to 5 times as fast as madsim and turmoil (`examples/toy-chain/peers/compare`).

### Findings

**Grouping** (`cargo xtask grouping`, 2335697). Six held-out mixes of 3 to 5 bugs, in three systems, with rates up to 361 to 1.

| | First version | Now |
|---|--:|--:|
| Symptoms that the list hid | 14 of 39 | 0 |
| Bugs never shown, when fixing the top finding and hunting again | 0 | 0 |
| Bugs visible in the first list | 18 of 27 | 17 of 27 |
| Findings for each visible bug | 1.4 | 2.3 |
| Findings that stay `known` after an edit that shifts every run | 21 of 25 | 29 of 39 |
| Findings called `known` under a fixed bug's ID | 13 of 48 | 7 of 68 |

**Verifying** (`cargo xtask bench-verify`, 7cb9607). After an edit that only shifts the schedule, `verify` said `fixed` for none of 51 bugs; the first
version did for 3 of 41. After the real fix it said `fixed` for 44, and for 25 of the 30 that were held out. The rest were inconclusive.

**Shrinking** (`cargo xtask bench-shrink`, 7cb9607). Of 122 failures, 121 shrank to at most twice the faults of the bug's hand-written plan, plus two. With
only clients' checks, 91 of 97 did, as in the first version. Every shrunk plan passes once its bug is fixed.

**False alarms.** Fourteen harmless edits (`zoo/harmless/`, af8afbb) each passed 1,000 seeds. Thirteen passed ten guided core-minutes; the other met a real bug,
which the unedited store has too. Six unusual profiles passed 3,000 seeds each (9849655).

**Explanations** (ad0b8ad). Reading only `explain --full`, a reader named the faulty step for 18 of 20 held-out bugs, or 16 without borderline answers. On the 16 that the
first version can run, the scores were 15 against its 10. The default form has a median of 48 lines, and takes 0.9 s.

### Executables

On 215f35a, 10,000 seeds of each example (1,000 of etcd) had no mismatch, and a hundred of each replayed byte for byte on an emulated older processor.
Ten simulated minutes of five `chainkv` executables take 1.39 s (0b6bade).
A toy chain on unmodified tokio, with preemption, takes 1.76 s, where madsim takes 0.73 s.

Of eight bugs planted in chainkv's real host, hunts of the executable found six, including missing syncs, a lock inversion and a race
(`cargo xtask executable-bugs`, 135d35a). Guided hunts of it also found 11 of 14 zoo bugs within 150 core-seconds, at 46 core-seconds each, against 4.1 through
handlers (1a67c33; [details](../bugs-through-the-executable.md)).

[Eight published engines](../../examples/published/README.md) were hunted for five core-hours each.

### The store

Five 4-core machines with fsync and TLS, 3 GiB of data, and 200 connections that each pipeline reads and 40% writes on Zipf keys. Every run was linearizable.

    chainkv-load preload --keys 28000000 --credentials client HOST:PORT...
    chainkv-load run --keys 28000000 --seconds 300 --credentials client HOST:PORT...

| Run | Commit | Result |
|---|---|---|
| 60,000 operations a second for five minutes, three times, on quiet hosts | 563009c | p99 of 46, 31 and 25 ms |
| The same, with one node short of CPU | 3bda220 | p99 of 69, 83 and 103 ms |
| 80% writes on 16 keys | 3bda220 | p99 of 58 ms |
| A page cache of under a third of the data | 6c12ccd | p99 of 163 ms |
| Saturation, three times | 3bda220 | 230,000, 201,000 and 137,000 a second; the first version did 46,000, 44,000 and 39,000 |
| One disk at 200, 50, 20 or 10 operations a second, or one slow and lossy link | 6c12ccd | Below 80% of the rate for 1 to 2 s |
| A rebuild under load, interrupted three times | 381d040 | Resumed each time, at about 45 MB/s |

**Faults** (ead302b). Under the same load on 6 million keys, nodes were killed, paused, cut off, slowed, wiped and rolled back, and all five lost power.
All 82.8 million operations were linearizable, and balances were exact after 990,912 transfers. One failure stopped writes for 3.1 s at most ([details](../store-fault-check.md)).
