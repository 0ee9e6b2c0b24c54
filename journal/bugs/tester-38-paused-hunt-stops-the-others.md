# tester-38: a paused hunt hung the others in its state directory

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
When Ctrl-Z fell inside a save, other hunts saved nothing and ignored Ctrl-C. After 120 s they failed, and blamed the free space.

## Cause
All campaigns share one write lock, which the paused process held. The wait for it could not be interrupted, and that for `results.lock` had no end.

## Fix
Ctrl-Z takes effect only once the process holds neither lock. A hunt that waits for one obeys Ctrl-C within five seconds. Both waits end after 120 s, with an error that names the cause.

SIGSTOP cannot be put off. So a process that has waited for 4 s looks up the lock's holder. If that is a stopped `reprise`, it sends SIGCONT and then SIGTSTP, and the holder
finishes its save and stops again (`state/frozen.rs`). That cannot reach another user's process, one in another PID namespace, or one that a debugger or a control group has frozen;
those still give the error. A database for each campaign would cover them too, and needs a new layout.

## Test
`driver::stopping::ctrl_z_never_falls_inside_a_save` and `ctrl_c_ends_a_hunt_that_waits_for_another_processs_lock`. `a_hunt_that_is_frozen_inside_a_save_lets_another_go_on_and_stays_frozen` is for SIGSTOP.

## Cost
One more thread. A shell reports the pause as one by SIGSTOP. A frozen hunt may run for the length of one save.

**Review.** The test of Ctrl-C fails on the driver from before the fix.
So does that of SIGSTOP, if the waiter sends no signal. A pause that was put off ignored a later SIGCONT, which is review-212.
`tests/audit/run tester-38` shows what is open, with a hunt in another PID namespace.

**Why the rest stays.** SQLite has one write lock for each database, and the kernel frees a lock only when its holder does so or dies. A holder that cannot be signalled cannot be made to do either,
so no fix is possible while campaigns share a database. One for each campaign was not tried: every query across campaigns would change, and so would the layout. The waiting hunt loses nothing that it has saved, and exits with 2.
