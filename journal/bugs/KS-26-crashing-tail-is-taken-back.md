# A node that crashed whenever it served was taken back at once

- **Found by:** a hunt of the clean store. Writes stopped for 6 s.
- **Cause:** probation was for one process, and each change waited for the dead tail's lease.
- **Fix:** every member notes which peers crash. From the second crash in a minute, a node whose process died within 2 s of joining begins on probation: 2, 4, then 8 s. A chain of three [takes it at once](waits-3-probation-costs-the-quorum.md).
- **Cost:** it has no vote meanwhile. Each new try still stops writes once.
- **Tests:** `a_node_that_crashes_whenever_it_joins_stops_writes_for_under_a_third_of_the_time` (91% before), and the plan of this name in `regressions`, which failed under 3 of 33 lucks.
