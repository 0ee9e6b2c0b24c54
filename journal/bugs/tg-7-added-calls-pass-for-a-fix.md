# tg-7: `verify` said `fixed` for an edit that only added disk calls

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** A one-time migration removed a file before its rename. An edit that wrote an index first was `fixed` in 7 of 20 tries.

**Cause.** The plan aims by a count of calls, which no variation changes. Fresh seeds are too few for a rare path.

**Fix.** The variations that caught the old build run on the new one with each count moved, by up to 256. Each kill is also aimed at the crash points near where it fell, which needs no count of writes, no probe and no call's name. The gate shares this code (`verify/aims.rs`).

**What failed.** A limit on events alone left a system with long runs a few dozen places. Now there are at least as many as there were variations.

**Cost, and what is left.** Up to about 700 more plans for each count and 128 for each kill, each run twice. That can double the time of `verify`. A window between two writes that has moved by more than 256 calls, or by 32 if runs are long, is left to the seeds.

**Test.** `adding_or_removing_calls_before_a_bug_is_no_fix` and `renaming_the_call_that_a_plan_waits_for_is_no_fix` in `reprise/driver/tests/triage/near_the_plan.rs`.
