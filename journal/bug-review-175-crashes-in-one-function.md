# review-175: two loops, or two crashes that are not panics, in one function are one finding (open)

## How it showed
Two endless loops in one function gave one finding. So did two bad memory accesses, two calls of `abort`, two of `exit(3)`, and two allocations that were too large.

## Cause
Only a panic's symptom has its place within the function.

## Fix
None was tried. The compiler merges like calls of `abort` and `exit`, and the line at which a long loop is stopped is a matter of chance, which would bring back tester-31. A site for bad accesses alone would be simple, but would change those findings' IDs.
Each failure's summary has its line where that is known. Once one of the two is fixed, the next hunt's recheck runs the other's recorded failures, and reports them.

## Test
`tests/audit/run review-175`, an expected failure, with two bad memory accesses.

## Cost
The second bug is not listed until the first is fixed.
