# Results are facts, and leases only share out work

## Problem

A result counted only under an open lease that expected its number. Late results took a second path, and failures that a proxy blocked took a third:
a worker said that a *lease* owed a failure. A debt has no identity, so the farm could not tell whether it had been paid, or whether another worker had found the same.
Seven fields of `Progress` tracked that, and each fix added one. Two bugs were left.

- audit-4: an outage and a lost disk left a debt for an ignored failure, and a clean hunt exited with 2.
- review-486: the courier sent no heartbeat while its request was swallowed, since one that was overtaken would have broken the campaign. A hunt could pass.

## Design

One function takes every piece, and a heartbeat names a *failure*: its lease, its seed and its symptom's digest. A name is accounted for when the record has that failure, whoever sent it.
So repeating a name, or being overtaken, is harmless, and one thread can send names for living and dead workers alike.

Gone: `owed_failures`, `late`, `reminder`, update numbers, `owing`, `unsent`, `owes_failure`, two of three kinds of spool file, and seven fields of `Progress` for two.

## Options

**A late piece that overlaps other results.** A piece has only the sum of its seeds' statistics.

| Option | Why not |
|---|---|
| Fixed blocks, so that two results overlap wholly or not at all | A drain, a slow seed or a failure cuts a block anywhere. |
| Statistics for each seed | About 20 KB a seed for chainkv, by the size of one piece. |
| Count the new seeds without their statistics | Coverage would differ from a local hunt's, and a probe that only those seeds reached would be called unreached. |
| Let the late piece win over the worker that now has its seeds | That worker's next piece then overlaps, is acknowledged, and is run again, which the judge of the acceptance tests rightly calls a broken promise. |
| **Count a piece only if all its seeds are its own lease's or unissued** | Chosen. Otherwise its failures are recorded, its passes compared, and its seeds noted as `uncounted`. |

This changes one outcome. A late failure whose seed is still unissued is now that seed's result, as if it were on time. Before, the seed was run again, and a pass made it `nondeterminism`.

**A trace hash in the name,** as first planned, has nothing to be compared with: a failure's row has none. It was left out. A name does say whether the symptom is ignored, since
a profile's rule cannot be matched against a digest. Without that, audit-4 remained for a rare ignored bug in a short run.

**Failures in a lane of their own,** always named first, would be simpler still. But a lease's end would often overtake its failure, and the seed would be run twice.

**Forgiving every lost failure once a campaign has found a bug,** as before, hides a symptom. Now only one whose symptom is listed or ignored is forgiven.

**A sync for each failure** would cost a core two `fsync`s for a run that may take a millisecond. Even one a second on the core's thread was wrong: on a busy disk the next failures wait in the executor's pipe,
where a kill loses them. The audit's FARM-19 failed on that version, on a very busy machine, and held on the next. A thread of its own now syncs the first failure at once, and the others half a second later, if they are still there.
That alone let a failure be sent before its sync, which broke a promise (the audit's F10). So the thread of each request also syncs the files that it carries, 32 at a time so that they share commits; that number was not measured.
`syncfs` would be one call, but waits for every other program's writes. A heartbeat waits for no disk, since a name that comes early can only keep a hunt from passing.

**No row for each piece.** At 10,000 workers that would be 5,000 rows a second, for ever. Seeds and failures have keys already. Only the cost of a piece with no seeds could be counted twice, so an open lease keeps its pieces' random IDs.

**Without passes in the spool,** a restarted worker could not end its predecessor's leases, and each kill cost 20 s. So a worker leaves its key in its folder, and its successor says farewell for it.

**The version** is in `User-Agent`, since earlier programs can be told from `curl` by nothing else, and a new path would break every script. The refusal is a 403, the only status on which an old worker stops and keeps its spool.
At first every request from `ureq/` was refused, which shut out the acceptance tests' own client, and would have any such tool. Now only exchanges, submissions and copies are.
An old coordinator cannot refuse, so its answers lack a field that new programs require.

## review-farm-9 is a limit

Take two histories. In one, a worker dies with no failure. In the other, it sees a failure that no other machine would, and is cut off at that moment. Up to any time before it returns, the farm has had the same messages in both.
A hunt must end with 0 in the first, or no hunt could pass on a farm that loses machines. So it ends with 0 in the second. Names shrink the window to a worker of which *nothing* arrives, and no protocol can close it.

## Left for scale

Recording a piece reads and writes one campaign's rows, apart from the farm's serial number, shares and counters. `jobs` and `leases` can now be read by campaign. The lock itself is still the farm's.
Layout 9 also reserves `campaigns.branch` and `revision`, `chunks.hash` and `tracked_findings`, so that branches and a chunk store need no further migration. A new kind of job needs none either.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A **work lease** gives one core a range of seeds, about 4 seconds' worth. If its worker is silent for 20 seconds, by the database's clock, the seeds
that have no result are issued again. A budget or a time limit stops only new seeds: those of a lost lease, and all below a checked one, still get their results.

Leases only share out work. Results come in **pieces**, and a piece is taken whenever it comes, in any order and however often, from the worker that had its lease.

- **A seed's first result counts.** A failure is one row, with a unique key on its campaign and seed. A failing short run goes by its plan's hash.
- **A second result is compared with it.** A seed that fails once and passes once, or fails in two ways, is a `nondeterminism` finding.
  A spot check or a confirmation that differs, and a recheck that fails, outweigh those that do not.
- **Statistics count each seed once.** So a late piece that overlaps other results, or another worker's lease, adds only its failures and that comparison.

Leases and campaigns have a random part in their names, so a database that is restored from a backup confuses none with an earlier one.

### A failure cannot go missing

A worker writes each failure to a file in its **spool** as it comes, syncs that before sending it, and deletes it once the failure is on record. It also delivers the spools of dead workers that share its state directory.
A file that is damaged, or that the farm will not take, is kept and logged.

A proxy may refuse or swallow the request that carries a failure. So after 1.5 s a **heartbeat** names the failure in a few bytes: its seed, and a hash of its symptom.
A campaign passes only if every seed that it issued has a result, and every named failure is accounted for. That is so as soon as the failure arrives, or another run of its seed repeats it.
Otherwise the campaign does its other work, and after 45 s judges the failure by its name:

| The lost failure | What becomes of it |
|---|---|
| A seed or spot check, which has since ended in another way | A `nondeterminism` finding, which gets the details if they come later |
| A short run or recheck, whose symptom the campaign ignores or lists | Nothing; the verdict is the same |
| Any other | The campaign ends with an error |

`reprise farm audit` checks from the rows that each seed has exactly one result, that a limit skipped no seed, that each failure is in exactly one finding,
and that the findings' build is still there. The corpus is saved apart from results, and may lose its last 20 seconds.
