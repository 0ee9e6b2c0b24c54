# SIM-14: the backlog of a long clog or pause was reported as a hang

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** After one clog of four hours, or a pause of a day, the clean store failed with `standstill`.

**Cause.** Held messages all arrive in one instant, and every event of an instant counted towards the limit of 500,000.

**Fix.** Each event whose cause lies before the instant raises the limit by 16, for itself and what it sets off. Events that keep causing each other still reach it.

**Test.** `a_backlog_is_no_standstill_but_events_that_cause_each_other_are` in `reprise/sim/src/build/observer.rs`.

**Cost.** None seen.

**Review.** The clean store also passed a suspension of a day and, under a light load, a pause of three nodes, a clog and a disk stall, each of more than five hours. The test fails without the higher limit.
