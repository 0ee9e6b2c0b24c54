# Checking every promise of the store and the farm

The checker wrote none of the code, and its judgements are model-labelled. [The page of promises](../docs/promises.md) has the result for each promise. This file has the counts, and what was not run.

## The problem

The roll, `chainkv move`, IDs that are kept for good, reading once, quick failover, the farm's marks, gates as jobs and standing hunts had each been tested only by its author.
The earlier recording check of the store knew disks but not machines. It never replaced a seat, moved a directory, upgraded or ran `recover`, so it could not have broken the roll.

## What was added to the checks

| Check | Addition |
|---|---|
| The store's record | A node's machine, with its seat and its disk, is replaced by a new one or by an earlier one. One or all five directories are moved. After a restart of all five, other machines stand in for any of the members, some with an old copy of the data. An operator recovers from one member. The cluster begins on an earlier release, and is upgraded under load. Caches are tiny and reads slow. Each client's oldest IDs are repeated last of all. |
| The store's stories | Upgrades and backups with the programs of 3b9bb35, aa1cdfea, 38dd6d1f and 9fe8da5a; moves; the bytes that each node reads for a cold write; and three million newer IDs. |
| The farm's stories | Six kinds of change, of which four bring a bug, are judged against a base with an open bug, beside a standing hunt. PostgreSQL is taken back to a copy that is a few seconds old, with and without gates. |

@RESULTS@

## What went wrong in the checks themselves

- **The search for an order gave up once,** on one of 600 groups of keys. A write that its client had abandoned took effect five seconds later, as it may, and a later outage left dozens more unanswered. The search now also tries orders in which only the abandoned writes near such a place take effect, and it then found one. An order that any try finds is a valid order, and only the unrestricted try may report a break. It still catches all 19 planted lies.
- **The check called two exits a crash.** Both were a node that exits with 1 to set an older history's files aside, as the manual says. The earlier check never made a recovery, so it had never met that. It now accepts that one message.
- The first story for aa1cdfea sent `ID` inside `MULTI`, which that release lacks, and took a backup of a running node, which it refuses.

## Changed tests that had no second reader

| Test | Change | Reading |
|---|---|---|
| `chainkv/sim/tests/schedules/short_of_cpu.rs` | An expected failure became a test that passes, with 15 seeds in place of 5. A test of stuttering was added later. | Stricter. |
| `chainkv/sim/src/checks/durable_log.rs` | Three commands that no client can send are not matched with clients' commands. | As strict. The values that a gateway adds come last in a request, so no command's place moves, and the request's fingerprint still covers them. |
| `reprise/farm/tests/database/leases.rs` | The expected failure of a lone broken worker became two tests that pass. | **Not wholly as strict.** The new tests first let the canary run. The old case, a farm with no canary yet, still ends a good build's campaign with an error, and no test pins it. It is now a known issue. |
| `chainkv/sim/known-bugs/merge-on-slow-disks-stops-service.json` | Syncs take 160 ms in place of 109. | @MERGE@ |
