# Checking the redesigned farm

Locks by campaign, chunks, branches and lent cores had been tested only by their authors. The outside record (`farm::postgres`) had no store and no
branch. This check was independent of the farm's code, and its judgements are model-labelled.

## The record

`farm::slow::team` adds a store and a team to that farm of three database members, two coordinators, three workers and four busy users. The team follows a
branch in a real repository. It brings a bug, runs `verify --farm` on half a fix and on a whole one, fixes the bug, resets the branch, and fixes it again.
Meanwhile ten faults take turns: a worker is killed, wiped, frozen or cut off; a coordinator is killed or frozen; the store loses power, is frozen or is
unmounted; the primary is killed. `cli/farm/restoring` follows the manual's steps for a backup and a restore, with `pg_dump` and a copy of the store.

A first run was stopped while the team was still compiling. It had 64 faults, 9,494 calls and 29 finished campaigns, and those kept all eleven promises.

The second told the whole story, under 16 faults and in 11,708 calls, and **the judge said that five seeds had been acknowledged twice.** The record shows a worker
killed 6 ms after an answer, before it had deleted its spool. Its successor delivered that file, which had five of the piece's seeds under another number. No seed
was issued again, and the farm counted each once. So the judge was wrong, and could have failed any test that kills a worker. It now lets a spool repeat a result of
its own lease, and nothing else. That record then kept every promise, each planted lie was caught, and the stored record of a farm that did lose results still fails.
A third run, after the last fix, passed. The farm made 753 of its `verify`'s 2,562 runs.

## What it found

| What | How it was found | Fix |
|---|---|---|
| The first hunt of a rewritten branch took a lost fix for its own, since its commit was later. It ran only the shrunk plan, so an amended, partial fix could pass. | Reading: rechecks are chosen before the commit is recorded. A test then showed the recheck closed. | Both steps ask `Commits::lost_after`. |
| An upload could bring a collected chunk's row back under its old ID. A frozen coordinator's late deletion then took a chunk from a recorded build. | Reading, and then a test that holds the upload at the store | A known row is only updated. If it has gone, the chunk is asked for again, and one object may be left with no row. |
| `hunt --reset` with an edited file, or with no branch, did nothing and said nothing. | Reading | It is refused, as `--follow` is. |
| The recording proxy hung up on any answer in HTTP chunks, and a corpus comes so. No worker in the outside tests had been getting one. | A new test used its parser where a panic is fatal. | It relays them. |

## Tests that had been weakened

- **A year's history** took the best of three requests, which hides a slow first one. All three now count, and nothing else runs beside it.
  On a machine with a load of about 70, no page took over 136 ms. **But on PostgreSQL a submission failed,** with no answer from the database in 5 s, which the old test would not
  have passed either. On SQLite it took 493 ms at worst. That was one run, and the cause has not been found.
- **`guided`** used to show that two leases got 20 different plans. Since workers fetch a corpus whole, it had only counted 20. It now compares the sets, and
  checks that each lease is told its share of the replays. Cores draw those at random, so unlike before, a campaign of many leases leaves some old plans unreplayed.

## Tests that could race

Two tests in `borrowing` needed `verify` to last until new workers had started and fetched the build. The workers now have it beforehand.
Five acceptance tests, in `farm::faults` and `farm::large`, still strike a finite hunt and trust that it is going on. A lost lease holds a hunt open for 20 s, but only luck bounds the wait before the first fault.
A seed of a like build cost 11 ms, so such a hunt has about 40 core-seconds of work. They were left.

## Where the audit's scripts went

| In `tests/audit/farm` | Now |
|---|---|
| `check`: `every_defect`, `executables`, `order_of_work`, `missed_canary` | `farm::slow::service`, in the acceptance tests. The first is two tests. |
| `check`: `farm_up_loses_power`, `worker_loses_power`, `many_profiles`, `corpus_is_shared_and_saved`; `check-build-kept` | `farm::slow::durability` |
| `check`: `ready_means_writable` | `a_coordinator_outlives_its_database_...` in `farm/coordinator` already did the same. |
| `check-failover` | `deploy/database/check/outages.py`, beside the load and the scenarios that it borrowed |

The two stories about corpora read plans from leases, which no longer carry any. A colleague's hunt must now have run the old plans, on a worker with an empty disk.
`every_defect` ran out of its 90 s at the tenth defect: one user made every hunt, so each rechecked all earlier crashes and hangs, while the local hunt began afresh.
Each defect now has its own user. The seeds and the limit are the same.

The farm audit's first programs are not kept. Whoever runs them again needs these corrections, and no lighter load.

| Check | Correction |
|---|---|
| The runs under load, `million_failures` | A piece's `number` is now its `id`, and a campaign's name ends with a random part. |
| `recheck` | A hunt says `not_reproduced`. The farm must say `gone` after `verify` and one more hunt. |
| `forged_batches` | Pieces have no order, so one with another ID is a repeat, and must not count twice. One with seeds outside its lease must not count. |
| `other_layout` | The two layouts before this one are upgraded. It must try both a later one and one that is older than those. |

## Limits that the port had lost

A comparison with the deleted scripts, model-labelled, found that five hunts and a restart had lost their time limits. It also found that giving each defect its own user
had lightened a test after it failed. All are restored, and none of those tests has been run since. The test of every defect will probably fail until rechecks are quicker.

## Running them

- **The canary's test was wrong.** A canary starts at a build's first result, and the test cuts its only worker off at the canary's failure. So the first hunt passed only if it ended within a second. It now ends before canaries are turned on.
- **The five tests that strike a finite hunt** start the same hunt again if it has ended, and check every one. A fault counts only while one runs. Holding a lease open was rejected, since the faults might then strike idle workers.
- **Two `rechecks` tests failed where `target` was a link, and that was the product's fault.** Cargo knows a patched copy by its real path, which was not remapped. The build had no sources, so a panic had no site, and its ID depended on the link.
- The test of a year's history, and those of every defect, are in [the note on rechecks](rechecks-as-work.md#any-number-of-open-findings).
