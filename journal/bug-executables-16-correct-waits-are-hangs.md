# executables-16: correct waits were reported as hangs (partly fixed)

## How it showed

`while (!flag) spins++;` was a `program_hang`. Joining a thread that waits for the SIGTERM handler was a `deadlock`.

## Cause

Only loops that store nothing had a preemption point. The check for deadlock ignored signal handlers.

## Fix

A short loop has a preemption point if nothing that it changes decides its way out. A join alone is no deadlock while a handler waits for a signal
from outside. A loop that calls functions while it waits, as in a debug build of Rust, is still taken for a hang.

## Test

The conformance suite `thread_state`, and `a_join_of_a_thread_that_waits_for_sigterm_is_not_a_deadlock` in `reprise/linux/tests/linux/failures.rs`.

## Cost

Some real hangs of these shapes now show only as `liveness`.
