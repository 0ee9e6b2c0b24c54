# SIM-4: a node stopped seconds before its planned crash

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** A job ran from 1 s to 6 s, and the plan had a crash at 5 s. The node's timers stopped at 1 s. On chainkv the others dropped the silent node, and the clean store was blamed.

**Cause.** A job runs as one event. When one of its disk waits would outlast a planned kill, the whole process was cut off at once.

**Fix.** A job is never cut off in advance. If a kill then comes before the job's last change to the disk, the run starts again ([SIM-1](sim-1-kill-waits-for-a-stalled-sync.md)).
This time the job is held back while handlers go on, and at the kill it runs as far as it would have come. Cutting only the job off would not do, since it may share memory with the handlers.

**Test.** `a_power_loss_cuts_a_slow_job_short_and_handlers_run_until_then` in `reprise/sim/tests/sim/waits.rs`.

**Cost.** Counted under SIM-1.

**Review.** Other kills and other times of recovery broke it in four ways, which are fixed: see [review-1](review-simulator-1-slow-job-outlives-a-kill.md).
