# executables-16: correct waits were reported as hangs (partly fixed)

## How it showed

`while (!flag) spins++;` was a `program_hang`. Joining a thread that waits for the SIGTERM handler was a `deadlock`.

## Cause

Only loops that store nothing had a preemption point. The check for deadlock ignored signal handlers.

## Fix

A short loop has a preemption point if nothing that it changes decides its way out. A join alone is no deadlock while a handler waits for a signal
from outside. A loop may also call a function that only returns a value, and an atomic load that was not inlined is a preemption point. Any other loop
that uses up its CPU time while a thread is runnable is `unsupported`. If that thread is asleep, the loop is still taken for a hang
(`tests/audit/executables/repro/executables-16-busy-wait-that-works`).

## Test

The conformance suite `thread_state`, and `a_join_of_a_thread_that_waits_for_sigterm_is_not_a_deadlock` in `reprise/linux/tests/linux/failures.rs`.

## Cost

Some real hangs of these shapes now show only as `liveness`.

**Review.** A wait through a function that returns the flag, and a debug build of Rust, were still hangs. Fixed as described above; tests: the suite
`thread_state`, `a_debug_build_can_wait_for_an_atomic_flag` and `a_loop_that_keeps_a_runnable_thread_from_ending_it_is_not_called_a_hang`.
