# Checking the farm on the frozen build

This repeats [the last check](checking-the-redesigned-farm.md) on a6fa9295, and reads the work since 2e34f610. It was independent of the farm's code, and its judgements are model-labelled.
The machine's load was 115 to 175, on 32 cores. The scripts are not kept.

**It found [one false pass](bugs/renamed-finding-is-not-rechecked.md), by reading.** No record showed it, since it needs two hunts of one user at once.

## The record

One PostgreSQL server, a folder as the store, two coordinators and three workers ran behind `farm-audit`'s proxy, all as real processes. Four users hunted fresh seeds.
A fifth made 119 to 203 findings, and then hunted from empty state directories: builds with one of those bugs left, chosen at random, and builds with none.
After 30 s of plain use, faults overlapped. Workers, coordinators and the database were killed, paused, or cut off in one direction. Workers also lost their disks, and the store was taken away.

| Program | Seed | Faults | Calls | Campaigns | Seeds | Failures | Rechecks of the fifth user |
|---|--:|--:|--:|--:|--:|--:|--:|
| a6fa9295 | 2908811968 | 71 | 8,232 | 42 | 51,868 | 3,721 | 1,050 |
| With the fix | 2530638059 | 76 | 7,885 | 30 | 34,524 | 2,174 | 528 |

| Promise, [as listed](audit/farm.md) | Evidence | Result |
|---|---|---|
| No failing seed or short run is lost, doubled, invented or issued again (F1 to F3, F14, F40). Leases are fenced (F8), a submission counts once (F26), and a cancelled campaign gets no seeds (F27). | The judge's eleven checks, each of which also caught its planted lie | held |
| No hunt hangs and no process gives up (F4, F29, F34). | Every hunt ended, and no server ended by itself. | held |
| The failing seeds are a local hunt's (F24), and `farm audit` agrees (F23). | 49,066 seeds compared | held |
| No hunt passes that left out an open finding (F21). | Five hunts named just the bug that was left, and five passed. Each made every recheck. | held in the record; **broken** by the false pass until its fix |
| A lost or cut-off primary is replaced, and no commit is lost (F36). | Two tests of `farm::postgres`, with three members and their own fixed seeds | held |
| A build that a finding or an open campaign needs is kept (F33). | With `--keep-builds 0`, just those three of six stayed, on both databases. A finding then replayed. | held |
| Earlier versions' data opens whole. | Below | held |

The other promises were not checked from outside this time: the sandbox, roles, TLS, followed branches, webhooks, lent cores, restores, buckets and scale.
All 361 tests of `farm/database` in CI's tier passed. The store was never frozen, only absent. The renewal of a lease that is announced again came later, and was only read.

**Two of the check's own alarms were false.** The judge first called three promises broken in the first record, for the fifth user's eight campaigns: that user had never asked for their failing seeds.
Once those calls had been added from the same database, it found nothing wrong. And a comparison of replays first differed, since later hunts had given the findings other plans. The old program's answers change in the same way.

## The newest work

| Change | What was tried | Result |
|---|---|---|
| Rechecks, 64 at a time | 247 findings on PostgreSQL and 1,143 on SQLite, with nine kills of the coordinator or worker at the ends of batches | Every recheck was made, and the one bug left was named. A cancelled hunt did not pass. |
| The same, after 2e34f610 | Its coordinator and worker were killed after about 20 rechecks of a hunt. | With 247 the hunt went on and passed. With 1,143 it stayed `incomplete`, as it was submitted, and the next passed. |
| Known failures outside the profile | Twelve pairs of profiles, with 2e34f610 and a6fa9295 | The same exit statuses and symptoms |
| Declared bugs side by side | chainkv with one job and with eight | The same goal, byte for byte |
| Short runs make way | Reading, and a mixed hunt among other users in both records | Only a lease with no seeds left is drained. No short run's failure was lost. |

The two new tests of rechecks and the two of making way each fail on 2e34f610's database code. Those of rechecks also fail if postponed ones are simply forgotten.

## Old data

aa1cdfea's own program made a farm on each database, with three finished campaigns and one whose coordinator and worker were killed. It also made a state directory with three hunts and a killed one.
The frozen program gave the same counts, statistics, findings and failing seeds for each. It delivered 46 and 93 failures that only the spools had, and both kinds of killed hunt ended as an undisturbed one does.
In the second run, with the comparison mended, ten findings replayed with the same hashes. A finding that a recheck had met may now replay on that later build.

Of 3b9bb35's fixtures, the killed farm kept its 24 failures and gained its spool's 14, and the state directory kept its nine.

## Tests that had changed

| Test | As strict? |
|---|---|
| Four of `farm::faults` and one of `farm::large`, which start a hunt again | **Not quite.** Four had asserted that a hunt outlives its faults. Now one that gave up with exit status 1 passed, since only a later copy of its campaign was compared. Each hunt's own counts must now be whole. |
| The 50 leases in `farm::large` | Yes. They had been taken side by side, so one limit of 60 s is the same. |
| The canary | Yes. Its assertions and limits are unchanged, and the test with TLS hunts beside canaries. |
| `a_hunt_that_has_no_room_…` | It pinned a limit that is gone. Its successors require every recheck, and that a hunt waits for them. |
| `Farm::round` | Yes. It adds a step that every coordinator takes. |
| The load's range of shares | It is printed, and was never asserted. The user who is left out is printed beside it. |

Those five and the canary's then passed. The first start of one had timed out while compiling its build, before it had a farm. The new assertion was not seen to fail.

`so_is_each_of_its_other_defects` had failed at a load of 130. Run once at `nice -n -10`, at a load of 117 to 140, it passed unchanged. So it was short of a processor, and gave no wrong verdict.
Its slowest pair of hunts of a hang still took 68 s, so the known issue stays.
