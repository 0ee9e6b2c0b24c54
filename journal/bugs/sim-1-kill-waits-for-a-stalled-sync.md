# SIM-1: a power loss aimed by role let a stalled sync finish first, or never happened

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** A node confirmed a record and then synced it on a stalled disk. A power loss aimed at the node by number found the bug. Aimed by role
or by a trigger, it waited for the sync, and the run passed. If the stall lasted until the calm the node was never killed, yet the fault counted as struck.

**Cause.** A handler runs to its end at once, even if it waits. Only a kill that the plan gave by time and number could cut it off at the wait
([the earlier decision](../pauses-inside-handlers.md)). Any other was put off.

**Fix.** A run is a pure function, so it can learn its own future. When a kill falls inside a wait, the run starts again knowing of that kill, and cuts the handler off
at the wait (`reprise/sim/src/world/foresight.rs`). This covers roles, triggers, wipes, rollbacks and upgrades alike. Trace events are provisional while a handler is ahead
of the world, and the driver keeps them back until they stand. If cutting the handler off removes the kill's own cause, the kill waits as before. One that is dropped no longer counts as struck.

Undoing the handler's later effects cannot work, since the checks have seen its events. A stack for each node would be exact, but needs `unsafe` throughout the event loop.

**Test.** `reprise/sim/tests/sim/waits.rs`: `a_stalled_sync_never_outlives_a_power_loss_however_that_is_aimed` and `a_wipe_or_an_upgrade_cuts_a_stalled_handler_short`.
`a_triggered_kill_cuts_a_paused_handler_short` replaces a test that demanded the old delay.

**Cost.** Each such kill repeats the run up to that point. Of 300 reference seeds of chainkv, 30 started again, at most three times, which made 8% more events in all. With the store's other fixes, the slowest of 1,000 seeds
went from 1.0 s to between 2.5 and 3.3 s (228acfd), which is the known issue review-60. The fix stays, since a false pass is worse. The driver's protocol is at version 2.

**Review.** 100 random plans of chainkv with slow disks and kills by role and by probe passed, each with the same hash traced and untraced, and with every event traced once.
`a_kill_that_needs_the_rest_of_the_handler_waits_for_it` now tests the kill that removes its own cause. Jobs still outlived some kills: see [review-1](review-simulator-1-slow-job-outlives-a-kill.md).
Redis, as an executable, was cut off inside a paused handler by an `upgrade`, and its traced and untraced runs agreed.
