# KC-10: a replay in an acceptance test came near its limit of 120 s

Found by fresh runs of the test suite, at 38dd6d1f.

## How it showed
`an_edited_plan_runs_or_is_refused_with_each_number_at_and_beyond_its_limits` timed out.

## Cause
One of its plans simulates ten days, which is 47 million events. The profile is flat, and no defect makes them dear. `replay` made its two runs one after the other.

## Fix
`replay` begins the second run in another process at once. A plan of one day went from 6.7 s to 4.6 s.

## Test
`a_long_replay_makes_its_two_runs_side_by_side` in `reprise/cli/tests/driver/replaying.rs`.

## Cost, and what is left
The CPU time is unchanged, so this gives the test room and does not remove its dependence on the machine's load.
