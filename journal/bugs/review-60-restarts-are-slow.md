# review-60: a run that starts again many times takes over two seconds (partly fixed)

Found by timing reference seeds.

## How it showed
Reference seed 880792 took 2.5 to 3.3 s at 228acfd. On the store of ed49ed1e, the slowest of 1,000 seeds took 2.5 s of CPU, on a machine with six times as much work as cores.

## Cause
A run starts again from its beginning for each kill that falls inside a job's or a handler's wait (`world/foresight.rs`). A power loss on five nodes could count five times.

## Fix
One new start now serves all the kills of an instant that fall in jobs. Holding back one node's job can change what the others do, so the run checks that each job comes when it was
expected, and otherwise takes those kills one at a time as before. Of those 1,000 seeds, 230 start again. All kept their trace hashes, their restarts fell from 393 to 323, and the slowest took 1.5 s.

Still open: kills at different instants. Of another 1,000 seeds, on the same busy machine, two took over 2 s (2.3 s and 2.1 s), and the median was 0.34 s. The slower is 9420707, with three restarts.
A limit on restarts would bring back SIM-1's false pass. Holding jobs back before a kill is known to fall in them would change ordinary traces.
Going back to a forked copy would need `fork`, which a farm's sandbox forbids. That leaves handlers and jobs on stacks of their own.

## Test
`a_power_loss_in_the_jobs_of_all_nodes_starts_the_run_again_once_unless_they_interact`, in `reprise/sim/tests/sim/waits.rs`. `tests/audit/run review-60` shows what is open, with a profile that has many kills.

## Cost
A wrong guess costs one more start.

**Review.** The test fails if no other kill is guessed: the run then starts again three times, and not once.
