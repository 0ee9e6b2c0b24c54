# linux-18: an idle pool is called a deadlock

**Found by** the outside check of the emulation.

**How it showed.** One worker held the queue's mutex, another waited for it, and the main thread waited for SIGTERM.

**Cause.** A handler excused a join, but not a wait for a lock.

**Fix.** It excuses both, if some thread is parked where a handler could wake it. If all wait for locks or joins, it excuses nothing. A real deadlock that this excuses shows [once SIGTERM comes](kt-13-hang-while-stopping.md).

**Test.** `an_idle_pool_is_no_deadlock_but_one_that_sigterm_does_not_end_is_a_hang`.
