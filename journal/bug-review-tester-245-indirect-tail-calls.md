# review-245: an executable's loop of tail calls through pointers has no one symptom (open)

## How it showed
Replays of one seed placed the loop in either of two functions that call each other through pointers.

## Cause
[review-176](bug-review-176-loops-without-returns.md) follows only direct jumps.

## Fix
None was tried. Where an indirect jump leads is known only by running it, so the loop would have to be stepped through.

## Test
`tests/audit/run review-245`, an expected failure.

## Cost
Such a loop always fails the hunt, but can be one finding for each of its functions.
