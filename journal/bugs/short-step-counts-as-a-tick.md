# A short step of a checkpoint could count as 250 ms

Found by the project's tests.

## How it showed
Once log files had headers, which shifts every run, one of the eight seeds of `writes_go_on_without_a_member_whose_checkpoints_have_stopped`
failed: writes waited 2.95 s behind a stuck head, where 2 s is usual. Two of 48 seeds did that.

## Cause
A step that was under way at a tick was credited with the whole time since the last tick, though it took about a millisecond.
If that had happened on three nodes, the usual step seemed to take 250 ms, and a stuck member was allowed 3 s.

## Fix
A step is timed from when it began.

## Test
The same test, unchanged.

## Cost
One reading of the clock for each step.
