# An ignored anomaly hid the others of its promise

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** With `duplicated item` ignored, a set that lost everything at each restart passed.

**Cause.** Each check stopped at its first anomaly.

**Fix.** After an anomaly that is not reported, the check is made again and sets aside what shows it: an item, a read, or the dependencies of a cycle. Merely going on would report most anomalies again under other names. For linearizability, the calls with the wrong result count as unanswered.

**Cost.** One more check for each ignored kind of anomaly, and up to 64 more searches for a linearization.

**Test.** `reprise/history/tests/checks/behind.rs`, and `an_ignored_violation_hides_no_other` in `reprise/sim/src/kit/history/linearizable.rs`.
