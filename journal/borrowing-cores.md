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

## Results
