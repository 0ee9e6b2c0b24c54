# tg-5: the gate blamed a change that only added a `sometimes!`

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** The base had a bug with a window of one call. 6 of 6 gates failed, 4 of them with `introduced`.

**Cause.** The plan counted calls from the new probe. The base got a timed fault instead, which lost its place within the handler.

**Fix.** Before such a plan fails the gate, its fault is aimed without the probe: by time, by crash points, and by the salts of a timed fault. One that strikes and fails on the change at the same times, by the same probes, is then judged on both builds, unless two windows of calls do so. If the base fails under any of them, or none is like the original, there is no blame (`verify/new_probes.rs`).

**What failed.** Demanding the same trace, which differs by the event in which the fault fires.

**Rejected.** Taking any aim that fails alike, since that can slip to an old bug beside a new one. Pairing a removed probe with an added one, since they may be unrelated.

**Cost, and what is left.** Up to about 1,500 more runs for each such fault, and a second comparison. An old window with no crash point in it, as between a file's creation and its write, was `undecided` in 2 of 3 gates. Trying the salts from the time of the kill too did not change that.

**Test.** `adding_the_probe_from_which_a_plan_counts_is_blamed_only_if_the_base_lacks_the_bug` in `reprise/driver/tests/triage/near_the_plan.rs`.
