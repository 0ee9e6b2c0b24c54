# tester-31: an executable's endless loop had another symptom on each replay

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

A loop in `main` that spends nine tenths of its time in `scan_log` was a hang in either function, by chance.

## Cause

The symptom named the innermost function that eight of the watchdog's samples shared.

## Fix

The simulator replaces the innermost return address with a trap and runs on, and repeats that each time the function returns. The first function that
does not return holds the loop (`reprise/linux/src/kernel/hangs.rs`).

## Test

`an_endless_loop_is_named_by_its_own_function_and_not_by_the_one_that_takes_the_time` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost

Such findings can get new IDs. A callee that takes over 0.8 s of CPU time for one call is still taken for the loop, so near that length the name can vary.

**Review.** Loops around `memset`, around recursion, in a second thread and over inlined functions each had one name in five replays. Two others did not: see [review-176](review-176-loops-without-returns.md).
