# tester-38: a paused hunt hung the others in its state directory (partly fixed)

## How it showed
When Ctrl-Z fell inside a save, other hunts saved nothing and ignored Ctrl-C. After 120 s they failed, and blamed the free space.

## Cause
All campaigns share one write lock, which the paused process held. The wait for it could not be interrupted, and that for `results.lock` had no end.

## Fix
Ctrl-Z takes effect only once the process holds neither lock. A hunt that waits for one obeys Ctrl-C within five seconds. Both waits end after 120 s, with an error that names the cause.

Still open: SIGSTOP cannot be put off. A database for each campaign would cure that, and needs a new layout. A separate process for writing was rejected, since a kill of it would leave a save's fate unknown.

## Test
`driver::stopping::ctrl_z_never_falls_inside_a_save` and `ctrl_c_ends_a_hunt_that_waits_for_another_processs_lock`. `tests/audit/run tester-38` shows what is left.

## Cost
One more thread. A shell reports the pause as one by SIGSTOP.

**Review.** The test of Ctrl-C fails on the driver from before the fix.
