# SIM-12: `sync_failure` never failed a sync of the directory

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** A system that ignored that error, and then confirmed a rename, always passed.

**Cause.** `Disk::sync` did not look at the waiting fault.

**Fix.** It fails like any other sync, and leaves the names unsynced.

**Test.** `a_sync_failure_fails_a_sync_of_the_directory` in `reprise/sim/tests/sim/waits.rs`.

**Cost.** Seeds with that fault have other traces.

**Review.** Read only: the failed sync leaves the names unsynced, and a killed handler does not use the fault up. The clean store passed 30 seeds and 3,928 short runs.
