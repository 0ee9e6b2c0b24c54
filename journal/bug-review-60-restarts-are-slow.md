# review-60: a run that starts again many times takes over two seconds (open)

## How it showed
Reference seed 880792 took 2.5 to 3.3 s at 228acfd. The store has changed since, and it now starts again three times and takes 0.7 s.
Of 398 other reference seeds, the worst handled 1.18 million events for a run of 0.54 million, and one started again 11 times.

## Cause
A run starts again from its beginning for each kill that falls inside a job's or a handler's wait (`world/foresight.rs`). A power loss on four nodes can count four times.

## Fix
None. A limit on restarts would bring back SIM-1's false pass. Holding jobs back before a kill is known to fall in them would change ordinary traces.
One restart for all the nodes of a fault would help only some seeds. A cure needs handlers on stacks of their own, or a copy of the process to go back to.

## Test
`tests/audit/run review-60`, as an expected failure. It now uses a profile with many such kills, since its one seed stopped showing the bug.

## Cost
None.
