# review-1: a job's slow sync could still finish after a power loss

Found by a review of the fixes that followed the audit.

**How it showed.** A review of [SIM-1](sim-1-kill-waits-for-a-stalled-sync.md) and [SIM-4](sim-4-node-stops-before-its-crash.md) cut the power one second into a job's sync of two seconds.
The record survived in three cases: the disk recovered soon after the kill; the kill fell inside a handler; or the job's own probe had set it off.
A timed kill could also still be moved into a handler while the job was under way.

**Cause.** A job that was held back made its disk calls as if it began at the kill. No job was held back if the process was already cut off, or if a job had reached the kill's trigger.

**Fix.** A held job's disk calls start at the time at which it really began. Jobs are held back for every kill, and the faults that they set off still fire on time.
If the kill cuts a handler off too, the job never runs, since the rest of that handler may have spoilt memory that they share. A timed kill is not moved while a job is under way.

**Test.** In `reprise/sim/tests/sim/waits.rs`: `a_slow_job_is_cut_short_even_if_the_disk_recovers_soon_after_the_kill`, `a_kill_inside_a_handler_cuts_a_slow_job_short_too`,
`a_job_is_cut_short_by_a_kill_that_it_set_off_itself` and `a_timed_kill_does_not_wait_for_a_handler_while_a_job_is_under_way`. All four failed without the fix.

**Cost.** Runs with such a kill start again once more, and have other traces.
