# review-240: a small budget was spent on starting jobs

Found by a review of the fixes that followed the audit.

## How it showed
On a busy machine, 100 short seeds cost about 0.26 core-seconds with one job, and 1.3 to 1.7 with 32. So `--budget 1` ended the search early.

## Cause
Every job starts its processes and begins a seed at once, whatever the budget.

## Fix
A local hunt searches on at most one job for each half second of its budget. Rechecks and shrinking use all jobs, and all the CPU time of the search still counts.

## Test
`driver::hunting::a_small_budget_is_not_spent_on_starting_jobs`.

## Cost
A budget takes at least about half a second of real time.

**Review.** 100 short seeds cost 0.26 core-seconds with `--budget 1 --jobs 32`, and 0.22 with one job. A guided search with 32 jobs spent 0.64 of a budget of 0.6. The test's hunt gave the same answer 12 times on a busy machine.
