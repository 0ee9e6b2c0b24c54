# The final measurements

These are the raw figures behind [the results](../docs/results.md). Nothing was tuned on them.
All on an otherwise idle virtual EPYC of 32 cores, old and new alternately. Lists of three are in the order run.

## 1. The store, against aa1cdfea

The new version is 42e30f8c.

### p99 and rate, data in memory

`chainkv cluster` with defaults (five nodes, loopback, one disk, no TLS), a new directory for each run. Today's `chainkv-load` drives both: `preload --keys 1000000`, `run --seconds 15` (60,000 a second, 40% writes, Zipf 0.99), `run --seconds 6 --rate 800000`. Every history was linearizable, and no operation failed.

| | aa1cdfea | 42e30f8c |
|---|--:|--:|
| p50 at 60,000 a second, ms | 2.9, 3.0, 2.8 | 3.1, 3.4, 3.2 |
| p99 | 12.3, 16.9, 14.6 | **16.0, 20.4, 18.4** |
| p99.9 | 27.9, 28.6, 31.0 | 74.2, 47.8, 36.6 |
| Thousands done a second, of 800 offered | 546, 491, 535 | 544, 513, 553 |

The new p99 is worse in each pair, by 1.26 times at the median. The cause was not sought. The greatest rate is the same.

### Twenty times as much data as memory

`chainkv-at-size DIR --cgroup GROUP --seconds 10 --reads-first --phases steady,steady,kill,rebuild,steady,backup`: 46.3 million keys and 256 MiB for each node, 60,000 a second, all five and the backup on one disk. The data was kept from run to run. Only the new version ran.
**In the third run the host was contended:** its CPUs waited 982 s for the host's, against 3 s in the others, and an idle sync's p99 was 22 ms.

| Phase | p50, ms | p99, ms | Failed | A sync's p99, ms | Seconds |
|---|--:|--:|--:|--:|--:|
| Steady, cold caches | 3.8; 4.0; 3,504 | 56; 19; failed | 0, 0, 4.3% | 2.7, 4.1, 14.8 | 10 |
| Steady | 3.5; 3.9; 3,394 | 9.0; 15.2; failed | 0.001, 0, 6.1% | 2.5, 4.3, 11.5 | 10 |
| The tail is killed | 4.4; 4.5; 5,571 | 1,655; 1,612; failed | 0.13, 0.16, 9.5% | 3.8, 5.0, 12.4 | 12 |
| Rebuild | 71; 65; 1,088 | 1,039; 1,132; 5,628 | 0.11, 0.15, 0% | 27, 29, 20 | 13.5, 11.6, 67 |
| Steady again | 3.4; 3.2; 46 | 10.2; 8.8; 777 | 0, 0, 0 | 2.9, 3.0, 10.3 | 10 |
| Backup | 37; 30; 118 | 207; 239; 527 | 0, 0, 0 | 29, 33, 23 | 13.3, 14.6, 50 |

The histories (4.7, 4.7 and 10.8 million operations) were linearizable, and no node ended. The kill stopped writes for 1.61 s each time, and the kill that begins a rebuild for 0.95 to 1.07 s. The third run also began with 3.97 s without a write.
Before copies gave way, 8 to 24% failed in a rebuild and 6 to 14% in a backup, and each took about 9 s.

Without `--reads-first` (two steady phases from cold caches) the cluster falls behind: 44,800, 45,800 and 24,800 done a second, with a p50 of 4.7 s or more. Of the operations 1.1, 0 and 44% failed. All three were linearizable.

### size-check

`size-check --keys 10000000 --patience 15` (1.16 GB). The earlier measurement waited 60 s for the rebuild under load.

| | aa1cdfea | 42e30f8c | d9d0e4fe, earlier, on another machine |
|---|--:|--:|--:|
| Rebuild under 24,000 writes a second, MB/s | 17.7, 14.9, 17.8, over its first fifth | 355, 340, 389 | 568, 529, 341 |
| Writes a second in the worst five | 24,000; 24,000; 23,800 | 24,000; 24,000; 23,800 | 24,000 |
| Rebuild when idle, MB/s | 44.7, 44.9, 50.5 | 367, 376, 369 | 742, 805, 443 |
| `cp` and `sync`, MB/s | | 1,465; 1,941; 1,005 | 1,526; 1,640; 1,346 |
| File reads for a cold `GET` | 2.66, 2.66, 2.67 | 1.06, 1.06, 1.05 | 1.05 |
| Bytes written for each byte set | 36.5, 36.4, 36.1 | 11.6, 11.6, 10.5 | 11.6 |

Under load the gain is 20 times over aa1cdfea's first 15 s, and 49 times over its first 60 s as measured earlier (7.3 MB/s), since it slows as it goes. The goal is 30.
**The idle rebuild is half as fast as it was,** at 0.25, 0.19 and 0.37 of a plain copy (goal 0.5). No client waits then, so giving way should not explain it; the cause was not sought.

## 2. Against the first version, 355af21; triage; checks of histories

The new version is f8a3cb2c.

### The store

The method is that of the first table. Every history was linearizable, and at 60,000 a second no operation failed.

| | 355af21 | f8a3cb2c |
|---|--:|--:|
| p50 at 60,000 a second, ms | 20.6, 20.0, 19.2 | 2.9, 3.4, 2.9 |
| p99 | 95, 102, 117 | 11.5, 19.1, 14.8 |
| p99.9 | 384, 412, 497 | 30, 47, 43 |
| Thousands done a second, of 800 offered | 87, 96, 98 | 602, 491, 593 |

### A checked seed

`reprise hunt --build B --seeds A..A+450 --jobs 30 --no-shrink`, with default builds and other fresh seeds each time. None failed. Each version has its own store, faults and checks, so the work is not the same.

| | 355af21 | f8a3cb2c |
|---|--:|--:|
| CPU seconds for a seed | 0.57, 0.57, 0.53 | 1.63, 1.78, 1.82 |
| The slowest run, seconds | 0.67, 0.98, 0.66 | 3.1, 3.6, 4.6 |

f8a3cb2c's compiler counts were out of date, and were trained again before the freeze. 355af21 cannot run executables, so their cost has no comparison.

### A find

Every third, by name, of the 31 zoo bugs that 355af21, aa1cdfea and f8a3cb2c all have. Each version hunts its own patch of its own store, with all its checks.
Three rounds of `cargo xtask search-cost run --trials 3 --cap 50 --cores 30`, where a miss scores 100. 355af21 got `--guided`, its best search; f8a3cb2c ran its default hunt.

| Geometric mean of nine trials, core-seconds (found) | 355af21 | f8a3cb2c |
|---|--:|--:|
| `boot-keeps-longer-stale-log` | 87.4 (1) | 100.0 (0) |
| `confirm-ignores-boot-id` | 0.2 (9) | 1.3 (9) |
| `copying-clears-blank` | 40.4 (6) | 13.7 (8) |
| `lost-probe-never-repeated` | 0.7 (9) | 1.8 (9) |
| `other-boot-means-tail-left` | 47.2 (5) | 6.4 (9) |
| `read-matched-by-number` | 13.6 (8) | 0.8 (9) |
| `resend-acked-by-middle` | 0.5 (9) | 0.6 (9) |
| `session-named-by-boot` | 47.7 (3) | 5.6 (9) |
| `snapshot-keeps-recent-changes` | 0.3 (9) | 1.3 (9) |
| `start-on-majority` | 0.1 (9) | 0.3 (9) |
| All, in each round | 3.3, 3.6, 3.5 (68 of 90) | 2.6, 3.5, 2.4 (80 of 90) |

Four of the five dearer bugs became 3 to 17 times cheaper. The five that take about a second became up to six times dearer.
A hunt's `cpu_seconds` is the figure, so the replay of declared bugs before each hunt is not counted.
Three trials of `boot-keeps-longer-stale-log` listed a failure that the clean store has too. Their plans were not kept. `search-cost` says that of declared bugs as well, so they may have been those.

### Triage on 32 cores

`reprise hunt --first --no-shrink` from fresh seeds gave a failure. Then `reprise shrink PLAN -o P` and `reprise explain P --no-shrink` were timed by the wall clock, starting the programs included. One other process used one core. Only the new version ran.

chainkv, with the ten bugs above: 16 failures in three rounds, each round stopping after 65 s. In seconds, shrinking + explaining:
1.4+4.3, 1.5+4.4, 10.2+6.1, 0.6+3.7, 0.5+4.5; 0.6+3.4, 0.3+4.4, 4.3+6.2, 0.3+2.2, 5.0+5.6, 0.7+4.7; 0.3+3.0, 7.5+6.1, 1.2+7.0, 0.6+5.0, 4.1+4.3.
**The median is 5.65 s, against a goal of 5,** and the worst 16.3. Shrinking's median is 0.95 s and explaining's 4.45, so `explain` is the cause of the miss. Plans of up to 57 faults shrank to between 1 and 4.

etcd 3.4.23, as `examples/etcd/reprise.toml` with `--unsafe-no-fsync`: three violations of linearizability.

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| Faults, before and after | 11, 2 | 11, 2 | 6, 1 |
| Shrinking, seconds (core-seconds) | 45.0 (180) | 22.1 (95) | 34.5 (156) |
| Explaining, seconds | Cut off at 20 | 19.8 | Cut off at 20 |

**The median is at least 54 s, against a goal of 30.** Shrinking kept only four to five cores busy.

### Checks of histories

`cargo run --release -p reprise-history --example speed`, three times, beside the triage above. CPU seconds to parse and check, from the best case and run to the worst:

| Check | 100,000 calls | A million |
|---|--:|--:|
| Transactions over lists, four levels | 0.43 to 0.55 | 6.2 to 7.9 |
| Transactions over registers, two levels | 0.37 to 0.71 | 6.9 to 9.5 |
| Weak registers | 0.25 to 0.32 | 4.8 to 5.0 |
| Sets | 0.26 to 0.53 | 4.8 to 6.9 |
| Queues | 0.11 to 0.14 | 1.4 to 2.2 |
| Logs | 0.19 to 0.26 | 3.0 to 3.4 |
| A ledger | 0.19 to 0.20 | 2.5 to 2.9 |

Each is under the goal of a second for 100,000, and under ten seconds for a million. Ten times the calls cost 12 to 27 times as much.

## 3. Real bugs that the default hunt finds

The new version is a6fa9295, the frozen commit.

`reprise zoo --real --only NAME --no-shrink --budget 600 -j 4 --state NEW --json`, once for each bug, from an empty corpus, 15 side by side. The figure is `search_cpu_seconds`. A find's plan passes on the clean store under 16 lucks.

**49 of the 54 were found (91%; goal 80%),** against 33 on f9d8e37d. **One miss loses data,** `blank-member-returns-to-old-lineage`, so the goal of finding every such bug is missed.
A 55th patch, `reads-within-a-tick-are-never-doubted`, is newer than the list of 92, and was missed too. With it the count is 49 of 55.
The third that was set aside is no longer unseen: its misses on f9d8e37d were known while the search was improved. The patches in `examples/chainkv/versions` were not hunted.

### Set aside: 13 of 15 found, in a median of 75 core-seconds

Found: spare-ends-the-lease-wait 3, lookup-has-no-time-limit 20, strangers-lock-clients-out 47, abandoned-write-lands-late 57, stop-closes-a-long-pipeline 70, uncommitted-start-supersedes-a-lineage 72, full-links-change-the-chain 75, stray-blank-node-is-not-named 91, unread-replies-cut-clients-off 120, all-wait-for-a-node-that-cannot-copy 121, rest-of-a-batch-does-not-wait 153, recovery-from-part-of-a-backup 233, emptied-disks-serve-an-earlier-state 292.

Missed: blank-member-returns-to-old-lineage, chunks-are-counted-twice.

### The rest: 36 of 39 found, in a median of 30 core-seconds

Found: rollback-past-a-recovery 3, stray-file-stops-a-boot 3, stop-without-a-chain-takes-ten-seconds 4, unknown-keeps-a-slow-chain-failing 4, handler-reads-what-lookups-left 6, recovery-skips-the-lease-wait 6, log-files-stay-open 8, old-disk-erases-a-recovery 10, other-scans-void-a-cursor 10, recovery-must-show-that-it-served 13, lost-start-splits-nodes 16, outdated-copy-fills-disk 16, refused-pipeline-closes-early 16, half-close-gets-no-reply 17, rebuild-floods-its-link 21, stop-drops-replies 23, lossy-node-pays-nothing 25, frozen-tail-trusts-its-lease 29, pipeline-is-closed-while-it-is-sent 31, emptied-disks-serve-nothing 32, few-long-syncs-drop-a-member 40, tail-slow-only-for-reads-stays 40, long-pipeline-deadlocks 41, backup-trusts-its-lender 42, returning-node-stays-out 46, killed-restore-cannot-be-repeated 60, recovered-chain-loses-a-disk 62, replaced-process-still-votes 68, late-order-is-called-refused 74, count-has-no-time-limit 85, node-that-sends-no-entries-is-kept 88, many-lanes-outlast-the-load 121, slow-reader-is-refused 129, one-slow-link-sets-the-pace 138, strangers-evict-clients 280, saturated-window-leaves-a-client-out 375.

Missed: fast-reader-waits-for-ticks, load-hides-a-slow-link, starved-node-leaves-late.

### The clean store

Every other undeclared finding of these hunts was replayed on the clean build, 3dfa18e04ded. **Three fail there too.** The measuring script cut their plans short, so only this is known:

| Failure | Met while hunting | Luck, and settings of note |
|---|---|---|
| runbook: recovery drops what its disks held | rest-of-a-batch-does-not-wait | 16586823224117254434 |
| liveness: writes fail through every node of a whole chain | starved-node-leaves-late | 11047336676821148500; reads and syncs of 100 ms, a network of 30 ms with a tail of 300, `request_timeout_ms` 1000, `retry_ms` 2000, `checkpoint_bytes` 1024 |
| availability: service stops for too long after a failure, with throttle everywhere | stop-closes-a-long-pipeline | 9143736806486351393; `request_timeout_ms` 7061 |

A fourth, "unsupported: history too hard", passes there.

## 4. The held-out bugs, and a checked seed

The new version is a6fa9295, the frozen commit.

### The cost of a find

The 14 bugs of `zoo/benchmark/held-out/bugs.txt`, with default builds. Each trial was `cargo xtask search-cost run --only BUG --trials 1 --cap 400 --properties linearizability,liveness --with-crashes`: one core, fresh seeds and an empty corpus.
There were four for each bug and version, in one queue in which old and new alternated, 30 at a time. A miss scores 800.

| Geometric means, in core-seconds | Bugs | aa1cdfea | a6fa9295 | Gain | Median trial: old, new | Found: old, new |
|---|--:|--:|--:|--:|--:|--:|
| **All** | 14 | 130.4 | 35.3 | 3.7 | 109, 35 | 35, 42 of 56 |
| Without disk error, which gained most | 13 | 140.4 | 42.6 | 3.3 | 128, 44 | 31, 38 of 52 |
| Without stale message, the largest kind | 10 | 130.4 | 42.1 | 3.1 | 109, 44 | 25, 29 of 40 |
| Without the two bugs that had errors | 12 | 110.3 | 27.2 | 4.0 | 87, 26 | 33, 39 of 48 |
| chainkv alone | 9 | 260.9 | 75.1 | 3.5 | 800, 95 | 15, 22 of 36 |
| Disk error | 1 | 50.2 | 3.1 | 16.2 | 52, 3 | 4, 4 of 4 |
| Quorum rule | 2 | 153.8 | 41.7 | 3.7 | 454, 70 | 4, 6 of 8 |
| Recovery | 1 | 160.7 | 79.0 | 2.0 | 128, 62 | 3, 4 of 4 |
| Repeated request | 2 | 69.4 | 41.5 | 1.7 | 41, 37 | 6, 7 of 8 |
| Request order | 1 | 800.0 | 800.0 | 1.0 | 800, 800 | 0, 0 of 4 |
| Stale message | 4 | 130.6 | 22.8 | 5.7 | 113, 9 | 10, 13 of 16 |
| State transfer | 1 | 17.4 | 2.4 | 7.3 | 26, 2 | 4, 4 of 4 |
| Stuck state | 1 | 138.3 | 15.6 | 8.8 | 151, 15 | 4, 4 of 4 |
| Unbounded wait | 1 | 800.0 | 800.0 | 1.0 | 800, 800 | 0, 0 of 4 |

| Each trial (m is a miss) | aa1cdfea | a6fa9295 |
|---|--:|--:|
| `any-answer-frees-the-lane` | m, E, m, m | E, E, E, E |
| `boot-drops-the-spare-lane` | 74.2, E, 13.7, E | 16.7, 9.8, 11.7, U |
| `boot-forgets-blank` | 115.9, 139.4, m, 51.6 | 56.0, 61.4, 63.4, 178.9 |
| `confirming-makes-a-voter` | m, m, m, m | m, m, 13.0, 127.0 |
| `earlier-round-answer-counts` | m, m, m, m | m, 313.9, m, m |
| `probation-doubles-without-end` | m, m, m, m | m, m, m, m |
| `registered-ignores-boot` | 40.8, m, m, 11.1 | 3.8, 3.9, 0.8, 3.2 |
| `rest-lasts-until-a-chain` | 241.1, 79.3, 212.2, 90.1 | 19.1, 49.7, 6.1, 10.3 |
| `trimmed-quorum-not-recounted` | 6.6, 28.2, 38.1, 107.8 | 7.3, 3.7, 127.4, 2.5 |
| `omnipaxos/candidate-repeats-forwarded-requests` | 16.8, 39.9, 42.1, 29.3 | 58.7, 71.3, 36.6, 37.3 |
| `omnipaxos/earlier-process-mail-accepted` | 49.6, 14.0, 48.5, 22.1 | 2.9, 59.6, 5.7, 83.2 |
| `raft/early-reads-ride-first-commit` | 142.6, 43.3, 83.6, 156.5 | 6.5, 4.1, 33.0, 12.2 |
| `raft/full-disk-skips-hard-state` | 109.8, 21.7, 54.2, 49.2 | 0.7, 12.1, 3.2, 3.4 |
| `raft/snapshot-pieces-mixed` | 27.3, 4.0, 25.1, 33.8 | 0.9, 3.4, 8.0, 1.3 |

**Both goals are missed:** ten times cheaper, and 95% of trials. No kind became dearer.
E is a trial that `search-cost` ended with an error, and U one that ended at an `unsupported` run after 47.3 core-seconds, which `search-cost` took for a find. Both are scored as misses here.
The errors were not kept. They were probably hunts that met only "history too hard", and so ended incomplete. Two later hunts of `any-answer-frees-the-lane` both met that, and then found the bug, after 243 and 108 core-seconds. They are not counted.
A hunt's `cpu_seconds` leaves out some work, chiefly the replay of declared bugs. For chainkv the whole trial took a median of 0.5 core-seconds more in the old version, and 4.8 in the new.

### A checked seed

`reprise hunt --build B --seeds A..A+1700 --jobs 30 --no-shrink`, with default builds, a new state and other fresh seeds each time.

| Version | First seed | CPU s for a seed | Slowest run, and its seed | Failed | Waits for the host's CPUs, s |
|---|--:|--:|--:|--:|--:|
| aa1cdfea | 17994399710000 | 1.75 | 3.70 s, 17994399710460 | 0 | 228 |
| a6fa9295 | 17994400860000 | 1.59 | 4.85 s, 17994400860867 | 1 | 238 |
| aa1cdfea | 17994401910000 | 1.79 | 5.16 s, 17994401910895 | 0 | 155 |
| a6fa9295 | 17994403030000 | 1.58 | 3.91 s, 17994403030999 | 0 | 86 |
| aa1cdfea | 17994404020000 | 1.79 | 3.13 s, 17994404020303 | 0 | 70 |
| a6fa9295 | 17994405100000 | 1.67 | 6.29 s, 17994405101252 | 0 | 76 |

**A seed costs 0.89 of what it did (goal 0.4), and the slowest run of 5,100 seeds took 6.3 s (goal 1).** This host was somewhat contended, and slower than earlier ones, where aa1cdfea took 1.3 to 1.7 s.
One seed of the clean store failed, and it is not declared: 17994400861082, "availability: writes stop though a quorum is well".

## 5. Executables, the gate and the farm

The new version is d35ac606.

### Executables

`scripts/hunt-cost DESCRIPTION -- --budget 90`, with default settings, eleven systems at once on a core each. Both versions got aa1cdfea's descriptions and programs, except that the new one needs `may_fail` on chainkv's `recover` client.

| Runs for a core-second | aa1cdfea | d35ac606 | Gain, by medians | Kernel's share: old, new |
|---|--:|--:|--:|--:|
| SQLite | 1.24, 1.02, 1.23 | 13.76, 13.94, 12.35 | 11.23 | 86%, 9% |
| etcd, a second description | 0.24, 0.30, 0.20 | 0.99, 0.96, 0.82 | 3.94 | 63%, 14% |
| etcd, the example | 0.35, 0.31, 0.35 | 1.20, 1.14, 1.18 | 3.37 | 63%, 9% |
| Node | 0.66, 0.66, 0.65 | 1.71, 1.73, 1.58 | 2.60 | 39%, 22% |
| Redis | 4.79, 3.82, 4.34 | 7.60, 8.00, 7.29 | 1.75 | 27%, 11% |
| The farm | 3.86, 3.48, 3.65 | 4.57, 4.61, 4.07 | 1.25 | 7%, 5% |
| Valkey with Sentinel | 1.33, 1.57, 1.01 | 1.47, 1.82, 1.55 | 1.17 | 11%, 8% |
| chainkv | 4.29, 4.09, 4.00 | 3.81, 3.71, 3.50 | 0.91 | 24%, 19% |
| Python | 2.79, 2.40, 2.56 | 2.12, 2.38, 2.03 | 0.83 | 8%, 6% |
| RocksDB | 8.10, 6.81, 7.04 | 5.25, 5.22, 4.57 | 0.74 | 7%, 5% |
| gRPC | 17.04, 15.69, 16.46 | 11.46, 11.77, 10.47 | 0.70 | 5%, 3% |

**The geometric mean of the gains is 1.72, against a goal of 5. Four systems are slower,** and for two the kernel has over 15%. The cause was not sought here.

### The gate: not finished

`cargo xtask gate --jobs 8 --budget 40 --only NAME`, eight side by side, once each. All were cut off after 870 s and 21,900 core-seconds in all. The cases that finished are therefore the cheaper ones. Figures are core-seconds.

| Cases | Outcome |
|---|---|
| **2 harmless edits were blamed** | heartbeat-at-every-tick 74, checkpoint-on-new-chain 1,210; each for a symptom that the base has too |
| 5 passed | longer-memory-of-delays 356, fresh-request-goes-last 877, apply-before-passing-on-syncs 1,270, epochs-skip-numbers 1,569, acknowledge-at-every-tick 2,354 |
| 7 have no verdict | Cut off: few-entries-in-a-message, higher-slow-threshold, last-free-lane, proposer-prefers-own-log, shorter-grace, shorter-lease. Not begun: ties-go-to-higher-nodes |
| 11 planted bugs failed, and none passed | tail-commits-on-own-sync 5, start-on-majority 30, boot-commits-whole-log 37, resend-acked-by-middle 53, boot-trusts-page-cache 62, silent-tail-not-waited-for 73, confirm-ignores-boot-id 88, copier-commits-past-match 236, snapshot-rename-unsynced 321 (only as `undecided`), lost-probe-never-repeated 334, copying-clears-blank 637 |
| 3 have no verdict | Cut off: lease-wait-by-applied-chain, which had all 870 s, and rank-by-length. Not begun: stale-append-accepted |

Six then had three minutes at the default budget of 120. stale-append-accepted failed (556), and checkpoint-on-new-chain was blamed again (165).
lease-wait-by-applied-chain, rank-by-length, acknowledge-at-every-tick and ties-go-to-higher-nodes were cut off. A plain hunt finds those two bugs, in 51 and 39.

### A finding on a busy farm

`cargo xtask farm-triage zoo/start-on-majority.patch`, with 32 workers and one colleague, three times.

| Seconds | 1 | 2 | 3 | Goal |
|---|--:|--:|--:|--:|
| Compiled, found, shrunk and explained | 45.0 | 42.4 | 42.6 | 30 |
| Of that, the farm's campaign | 7.7 | 4.0 | 3.8 | |
| Verified as fixed on the farm | 19.8 | 15.5 | 14.9 | |
| On one core | 115.5 | 103.9 | 112.7 | |
| Speed-up | 5.8 | 6.7 | 7.6 | 10 |

Both goals are missed. About 38 s pass outside the campaign, in compiling, uploading and explaining.

### The farm under load

`cargo run --release -p reprise-farm --example load`, once, with its defaults: 10,000 stand-ins, 400 users, three coordinators, and a round trip of 1.6 ms. It compared 1,404 failing seeds, and had no problem.

| Phase | Cores busy | Others' shares of equal | The user with 20 campaigns | First result: median, p95, p99, worst (s) |
|---|--:|--:|--:|--:|
| Stand-ins join, 15 s | 68.9% | | Alone | 1.6, 2.7, 2.7, 3.1 |
| All users at once, 30 s | 95.7% | 80 to 162% | 3,665% | 3.3, 4.9, 5.8, 7.7 |
| Steady, 60 s | 99.8% | 86 to 109% | 100% | 2.5, 3.7, 3.8, 4.1 |
| A coordinator is killed, 20 s | 99.8% | 85 to 115% | 98% | 2.5, 3.8, 3.8, 3.8 |

Of the 3,665%, 3,515 were leased while that user was alone. The goals for busy cores, first results and the kill are met. Steady shares are within 14% of equal, but the extremes differ by 27%, against a goal of 20%.
