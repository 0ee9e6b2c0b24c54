# Triage borrows the farm's cores

## The problem

`verify` took about 150 core-seconds and had no `--farm`. The gate compared on the user's machine, and a farm shrank on one core. All three are long chains of small batches:
a median shrink has 56 steps that wait for one another, of about 12 ms each.

## Where the plans wait

| Option | Outcome |
|---|---|
| Each batch is a job in the database | Not built. A job waits for a worker's poll and, on a busy farm, for a lease to end: 0.2 to 4 s a step, by those intervals. That is slower than one core for a shrink. |
| Lent cores take plans from a table | Not built. It works behind any balancer, but is two commits a run. A quarter of 10,000 cores would write 25,000 rows a second, for results that nobody keeps. |
| The coordinator shrinks and verifies | Not built. It would compute on what builds wrote, in the process that has the database's password. |
| **Lent cores take plans from one coordinator's memory** | Chosen. The database schedules and charges the cores, as jobs, and never sees a run. |

A run depends only on its build and its plan, so losing the coordinator, a helper or an answer costs only time: the borrower makes that run itself. It also uses its own cores first, so nothing waits for the farm to ramp up,
and a farm of one core cannot deadlock. A helper finds the coordinator by trying each. Behind one address it tries eight times, on new connections.

The loan's key is the token for its requests. So an executor, which must have no token, can borrow and help without the worker passing every run on.

## One run at a time

`Oracle::run_batch` was meant to send a whole batch away. We send single runs instead, from one thread for each core. The gate wraps its oracles in others that adapt each plan, and those then needed no change.
`jobs()` now changes as cores come and go, and a batch starts more threads when it does. A constant would have had the shrinker guess eight ways on one core.

## What it did not replace

`Repeat`, `Locate` and `Expand` also run one plan. They stay, because they must run on a certain machine, or their answer may be a failure that never comes again. That has to be spooled and recorded, which is just what a loan leaves out.
`Shrink`, and `Judge` for bisection and fixes, are jobs that borrow. The executor's own one-core oracle is gone.

## Checking lent runs

A faulty helper's passes could have made `verify` say `fixed`. The borrower now repeats the 1st, 2nd, 4th and so on, and every 128th, and a difference is an error. Of `verify`'s 9,000 runs that is about 75, which catch one bad helper
among 16 about 99 times in 100. Repeating the first run of each machine was not built: at 64 machines and 0.15 s a run, it would take the borrower's one core as long as all the rest.

## Results

The goals were a shrunk, explained finding within 30 s of the command, and `verify` ten times faster than on one core, both on a busy farm of 32 cores. **Neither is shown.** We had no quiet machine:
32 workers, half of them for a colleague's endless hunt, ran on 32 cores that had a load of 120 to 210. `cargo xtask farm-triage zoo/start-on-majority.patch` measures both. Each figure is from one run, with that bug.

| | First version | With rounds merged |
|---|--:|--:|
| The command, to an explained finding | 100 s, of which 70 compiling | not measured |
| Of that, from submission to a finished campaign | 18 s, for 7 core-seconds | |
| `verify --jobs 1 --farm` | 130 s | 161 s, from the plan file |
| The same with no farm, and no workers running | 198 s | not run |
| CPU time of its runs | 152 s | 215 s |
| What one busy thread got while the farm made them | not measured | 27 s, so 8.0 times faster |

The wall times say little, since a worker got about a sixth of a core. So we logged each run's CPU time on the first version, and worked out how long its batches would take on idle cores, with no delay for leases or messages.

| Cores | Rounds of 32, one at a time | With rounds merged |
|--:|--:|--:|
| 17, which is half of the farm and the user's own | 15.4 s, or 9.8 times faster | 12.1 s, or 12.4 times |
| 33 | 13.6 s, or 11.1 times | 7.9 s, or 19 times |

We had guessed that the rounds of variations would be the limit. They were 0.9 s of the 15.4. Nearly all was four rounds of whole seeds, each waiting for a run of 3 s. `verify` now checks the first recorded and fresh seeds in one batch,
and then as many rounds as its allowance is likely to reach. It takes them in the old order, so its verdict is the same.

A second run of the whole command was given up. Its state directory still had the finding, so the hunt only rechecked it, and after four minutes `verify` was down to a few runs at a time. A loan asks for all its cores even then.
Idle helpers leave after 1.5 s and are leased again, within their borrower's share. Asking for fewer would save that, and cost a new wait for cores at each wide batch; it was not tried.

## Where the time goes

On an idle machine of 32 cores an edit gave its finding in 41, 41 and 51 s. `verify` took 17, 16 and 28 s, which was 5.8, 6.3 and 6.2 times faster than one core.

**`verify` waited for its cores,** by our reading of the scheduler. A colleague's mixed hunt holds each for a seed and ten times as long in short runs, or about 14 s, so 16 of 32 come free in 7 s.
Those short runs can stop at any moment. A lease that has nothing else left now makes way for a job or a new campaign of a user who has fewer cores.

| Option | Outcome |
|---|---|
| Shorter leases | A core that turns to another campaign drops its credit, so every busy farm would make fewer short runs. Not built. |
| Drain such leases while a job waits | Every worker that called before the job was taken would be drained. Not built. |
| **Give the worker the job and the drain in one reply** | Chosen. Its latest runs must have taken under a second each, since a job that waits behind slow ones is in the end given up. Beyond 256 cores there is no need. |

With six workers, at a load of 130, `verify` had three of them after 14 s before, and after 7 s with this. That is one run each, and the earlier driver was less optimised, so it is no measurement.

**Most of a finding's time is not the farm's.** These are CPU times on that loaded machine, of two compilations and three hunts.

| Step | Core-seconds | On how many cores |
|---|--:|---|
| Compiling the patch, and undoing the one before | 47, 55 | Four crates, partly in turn. `farm-triage` runs the 32 busy workers on the same cores. |
| Replaying the declared bugs, uploading, and explaining | 10, 13, 17 | The declared bugs were replayed one after another, and now up to eight at once; that gain is not measured. On the clean store, that and the upload cost 3. |
| The search and shrinking, on the farm | 1.2, 1.9, 3.8 | Each worker also fetches and unpacks 70 MB, which is not counted. |
