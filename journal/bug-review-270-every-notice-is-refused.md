# review-270: a hunt passed while a proxy refused a failure and every notice of it (open)

## How it showed
A proxy refused a failure that does not repeat, and also every request with `owes_failure`. Another worker passed the seed, and the hunt exited with 0. Once the proxy let requests through, the failure was recorded once.

## Cause
[The fix of review-155](bug-review-155-refused-failure.md) needs one notice to arrive. Without one the lease expires, as in [review-farm-9](bug-review-farm-9-failure-after-the-exit.md).

## Fix
None has been tried.

## Test
`tests/audit/run review-270`, which is expected to fail.

## Cost
None.
