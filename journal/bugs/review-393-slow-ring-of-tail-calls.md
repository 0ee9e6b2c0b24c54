# review-393: a loop of tail calls that seldom changes function has two symptoms

## How it showed
Two functions each jump to themselves through a pointer a million times, and then to the other. Replays of one seed name either, as at bba2e3ed. Each says that the program hangs. Found by the reviewer of review-245.

## Cause
The search of [review-245](review-tester-245-indirect-tail-calls.md) takes a trap for each indirect jump, so its 0.8 s cover only about a millisecond of such a loop.

## Fix
The loop is watched for a fixed count of turns, from a fixed count on, so every replay gives one name: see [hangs by evidence](../hangs-by-evidence.md).

## Test
`a_ring_of_tail_calls_that_seldom_changes_function_goes_by_the_first_of_their_names`.
