# review-393: a loop of tail calls that seldom changes function has two symptoms (open)

## How it showed
Two functions each jump to themselves through a pointer a million times, and then to the other. Replays of one seed name either, as at bba2e3ed. Each says that the program hangs. Found by the reviewer of review-245.

## Cause
The search of [review-245](bug-review-tester-245-indirect-tail-calls.md) takes a trap for each indirect jump, so its 0.8 s cover only about a millisecond of such a loop.

## Fix
Open, and none was built. Letting the thread run freely between traps would see more of the loop, but only by chance, and any search that ends misses a loop that changes function more slowly still.

## Test
`tests/audit/run review-393`, an expected failure. It can hold by chance, which does not fail CI.

## Cost
None yet.
