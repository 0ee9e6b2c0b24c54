# tester-42: `--budget` and `--seconds` were overrun

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
`--budget 3` and `--seconds 1` each took over four times that.

## Cause
Shrinkers never looked at the limits.

## Fix
A local hunt stops shrinking at a limit that the user gave, and keeps the best plan so far. In the second half of the limit, the search waits while anything is being shrunk.
On a farm, a search that has found a bug leaves 150 core-seconds for each symptom, and half of its budget at most. Each job of shrinking is told its share of what is left.

## Test
`driver::hunting::a_limit_ends_shrinking_too`. On a farm, `limits::the_search_and_all_jobs_of_shrinking_share_one_budget` and `shrinking_gets_only_the_time_that_is_left`.

## Cost
A bug that is found late is shrunk only in part, or not at all, and says so. Runs in progress and rechecks are still beyond the limit.
On a farm, what shrinking does not use of its share is not given back to the search.

**Review.** On a farm, the jobs of shrinking together could exceed the budget. The fix and the tests above now cover that.
