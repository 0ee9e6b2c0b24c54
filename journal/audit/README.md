# The audit: what was promised, and what holds

Reviewers who wrote none of the code listed what the brief (the project's original requirements) and the documents promised at 3b9bb35.
They then recorded what clients sent and got back while real processes failed under load, and checked the record against each promise.
These pages keep that list. Its wording does not change, even where the documents have since changed. Only the last column does, when the check is repeated.

A source called *the rules* is the users' standing rules: killing, pausing or restarting a node may cost time but never a right answer,
and data that was confirmed as saved is never lost. A bug that has been fixed has a file in [`journal/`](..) that names its ID.

## Results

These pages record the check of **188d12eb**, with fresh seeds for the store and for the farm's faults. It was [repeated once more](#the-last-check) after further fixes.
Each cell gives the promises that held, were broken, and were not checked.

| Area | Promises | On 3b9bb35 | On ed49ed1e | On 188d12eb |
|---|--:|--:|--:|--:|
| [Store](store.md) | 65 | 45 / 17 / 3 | 61 / 2 / 2 | 62 / 0 / 3 |
| [Farm](farm.md) | 52 | 19 / 24 / 9 | 48 / 2 / 2 | 48 / 2 / 2 |
| [Tester](tester.md) | 88 | 45 / 41 / 2 | 83 / 4 / 1 | 83 / 3 / 2 |
| [Executables](executables.md) | 45 | 19 / 24 / 2 | 40 / 4 / 1 | 41 / 3 / 1 |
| [Security](security.md) | 31 | 20 / 11 / 0 | 31 / 0 / 0 | 31 / 0 / 0 |
| [Upgrade](upgrade.md) | 11 | 5 / 6 / 0 | 11 / 0 / 0 | 11 / 0 / 0 |
| All | 292 | 153 / 123 / 16 | 274 / 12 / 6 | 276 / 8 / 8 |

No acknowledged write, commit or result was lost under load and faults, and no client of the store got a wrong answer.

| Broken on 188d12eb | By |
|---|---|
| F7 and F24 | audit-4, which came with 4a5679a9. Three campaigns checked every seed, and then ended with an error about a failure that a worker owed them. In two it had already arrived. In the third, the database's disk had been full. |
| T31, T53, T56 | tester-38, tester-22 and SIM-6 |
| E2 and E4, E40 | executables-18, and review-222 and review-223 |

Those that are still open are [known issues](../../README.md#known-issues). Eight promises were not checked: 100 million transfer IDs (S15), the store's rate (S64), 12 TB (S65),
1,000 workers (F51), the recipes for other platforms (F52), a second real machine (T62), and the figures of speed and cost (T88 and E45).

"Held" means that the check saw no violation, mostly in one run. S14, S20, S24, S25, S31, S43, T1, T40, T82 and E24 count as held although an open bug bears on them. Their rows say so.
No case here has the faults that the other known issues need, such as the disks of review-23 or the late report of review-farm-9.
On 3b9bb35, S33 and S43 count as held, as they did in the whole check, although each broke once in another run.

## What was recorded

| Area | On 3b9bb35 | On 188d12eb | Faults |
|---|---|---|---|
| Store | 8,886,926 operations, in two whole checks and 13 more runs of random faults | 1,965,270 operations, in one whole check | Kills, pauses, freezes, partitions, lossy, slow and narrow links, power cuts, wrong clocks, and empty, old, damaged, slow and full disks. They were not counted. |
| Farm | Nine runs under load: 155 faults, 28,987 calls, 284 campaigns, 255,342 seeds and 38,722 failures | Three runs under load: 55 faults, 10,836 calls, 66 campaigns, 46,316 seeds and 8,117 failures. Also 49 scripted scenarios, and the nine of `tests/audit/farm/check`, with 13 power cuts | Workers, coordinators and database members that are killed, paused or cut off, or whose disks are full, old or empty |
| Tester | Not counted | 1,435 commands and 470 faults | Kills and pauses of the driver and its builds, full disks and power cuts |
| Executables | E1 to E40 | E1 to E44, and four newer reproductions | Simulated faults only |
| Security | X1 to X31 | X1 to X31 | Hostile requests, connections, builds, plans and corpora |
| Upgrade | 200,384 commits in nine outages; 160 power cuts | 161,954 commits in nine outages, and 1,413,784 in the recipe's own check; 300 power cuts; ten upgrades and mistaken downgrades | Two or three members down at once, with old or empty disks; power cuts on ext4 |

The store's seed was 3943862466. The farm's were 1150965898 (SQLite), 4288534266 (PostgreSQL) and 3095146937 (three members).
The store's judge caught the lies that were planted in a true record, and the farm's caught 21 of 21 in each run.

All 196 of the audit's reproductions were run too. 186 held at once, and nine more in a second run. That of SIM-6 gave no verdict.

## How the run on 188d12eb went

The checks ran side by side on a shared machine of 32 cores, whose load average was mostly between 100 and 250.

Some checks have corrected copies, because fixes made the originals wrong. They have since moved into the acceptance suite, [the store's](../moving-the-store-audit.md) last.
The copies were run in place of the store's check, the checks of power cuts and of upgrades, and every defect on a farm (F24).
The original check of executables still fails E9, E12 and E33, and its copy holds.

These runs failed too:

| Run | What happened | Then |
|---|---|---|
| `farm/check-build-kept` (F33) | It failed six times of six, since a campaign with no result now gets only one core of two. The build was kept. | It held once [corrected](../bugs/audit-3-check-assumed-two-busy-cores.md). |
| operator-18 | It gave no verdict, since it took over 30 s to set up. | A second run held, in 25 s. |
| SIM-4a, 4b, 9, 11, 12 and 13 | They gave no verdict, since they waited 280 s to compile in one shared folder. | Each held in a second run. |
| SIM-6 | It gave no verdict, since a replay under the emulator took over 280 s. | A second run was stopped after 270 s. It was computing, and such a run is made three times. Whether the load alone explains that is not known. |
| X19, X27 and X28 | They did not start, since Patroni was in a folder that they hide. | Each held. |

## The last check

The same programs ran on **7f09209b**, with fresh seeds, at a load average of 60 to 150. Only the farm's fix of review-485 followed.
Again 276 promises held, 8 were broken, and the same 8 were not checked. Nothing acknowledged was lost, and no client of the store got a wrong answer.

| Area | Held / broken / not checked | Recorded | Against 188d12eb |
|---|--:|---|---|
| Store | 60 / 2 / 3 | 2,187,133 operations, with seed 2023423281 | **S23 broke** in one try of 85 ([audit-5](../bugs/audit-5-refilled-disk-stays-blank.md)). **S25 broke** in one try of 14 of STORE-4's reproduction, with 4.27 s (audit-2). |
| Farm | 50 / 0 / 2 | Three runs under load: 52 faults, 9,517 calls, 66 campaigns, 47,945 seeds and 7,822 failures | F7 and F24 held. A part of audit-4 is still open. |
| Tester | 83 / 3 / 2 | | The same |
| Executables | 41 / 3 / 1 | | The same |
| Security | 31 / 0 / 0 | | The same |
| Upgrade | 11 / 0 / 0 | | The same |

Of the reproductions, only STORE-4's failed. That of SIM-6 again gave no verdict within 280 s; on bba2e3ed it held, but took 265 s in all.
Testers with checkers of their own found more that this check misses, such as review-491. Those are known issues too.

## Earlier checks

On c827c2f3, the store's check (2,284,589 operations) had 60 held, S25 broken and 4 not checked; the farm's three runs under load, with 55 faults, broke nothing; and all 31 of security's held.
On ed49ed1e, 7,168,221 operations of the store were judged, and 53 faults of the farm. S33, S38, F44, F45, T88, E6 and E31 were broken, besides five that still are.
The totals were 266 / 5 / 21 on 9698340, and 235 / 37 / 20 on 02592bf.
