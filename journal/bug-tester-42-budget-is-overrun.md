# tester-42: `--budget` and `--seconds` were overrun

## How it showed
`--budget 3` and `--seconds 1` each took over four times that.

## Cause
Shrinkers never looked at the limits.

## Fix
A local hunt stops shrinking at a limit that the user gave, and keeps the best plan so far. In the second half of the limit, the search waits while anything is being shrunk.
On a farm, each job of shrinking stops after the whole limit. Their sum is still not bounded, since a worker is not told what is left.

## Test
`driver::hunting::a_limit_ends_shrinking_too`. The farm's bound has no test.

## Cost
A bug that is found late is shrunk only in part, or not at all, and says so. Runs in progress and rechecks are still beyond the limit.
