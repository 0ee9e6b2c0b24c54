# executables-16: correct waits were reported as hangs

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`while (!flag) spins++;` was a `program_hang`. Joining a thread that waits for the SIGTERM handler was a `deadlock`.

## Cause

Only loops that store nothing had a preemption point. The check for deadlock ignored signal handlers.

## Fix

A short loop has a preemption point if nothing that it changes decides its way out. A join alone is no deadlock while a handler waits for a signal
from outside. A loop may also call a function that only returns a value, and an atomic load that was not inlined is a preemption point. A loop that does any work has one too, if
its only ways out test a flag that it does not write. Any other loop that uses up its CPU time is `unsupported` if it has a way out and another thread is runnable
or waits for a deadline, since nothing shows that it is endless.

## Test

The conformance suite `thread_state`, and `a_join_of_a_thread_that_waits_for_sigterm_is_not_a_deadlock` in `reprise/linux/tests/linux/failures.rs`.

## Cost

Some real hangs of these shapes now show only as `liveness`, or as `unsupported`.

**Review.** A wait through a function that returns the flag, and a debug build of Rust, were still hangs. Fixed as described above; tests: the suite
`thread_state`, `a_debug_build_can_wait_for_an_atomic_flag` and `a_loop_that_keeps_a_runnable_thread_from_ending_it_is_not_called_a_hang`.
A loop that works until a sleeping thread ends it was still a hang; tests: `a_loop_that_waits_seconds_for_an_alarm_or_another_thread_is_not_a_hang` and
`a_loop_that_a_sleeping_thread_would_end_is_not_called_a_hang`.

**Review.** The last case of the first of those tests passed without its fix, and a loop with two arms still had no preemption point, since the compiler
puts one arm after the loop. The loader now follows the jumps from a test of a flag. The case is replaced by
`a_loop_that_works_until_a_flag_is_set_ends_however_it_is_laid_out`, with four loops at four levels of optimisation, which never ends without that.

**A flag that a callee tests** was then still `unsupported`. Now the loader also counts the turns of every loop that calls something, or reads other than along an array (`loader/turns.rs`), and the computed jumps of an interpreter such as Python.
After 262,144 turns with no other exit the thread's time slice ends. These are not preemption points, so faults strike where they did. After a simulated second
a loop with no way out is left to the watchdog, and is still a hang. Counting in every function crashed Node, which runs a copy of its built-in functions, so only functions with an unwinding table are counted.
Tests: five more loops in `working_loops.c`; `an_endless_loop_is_a_hang_although_another_thread_keeps_waking`; and the two tests of `work_until_told`, which now demand a pass.
`a_loop_that_cannot_be_interrupted_is_not_called_a_hang` keeps their old demand. Each counted turn costs a jump and a decrement. An endless loop that has a way out, beside a thread with a timer, now shows only as `liveness`.

At first a part of a jump to a count could pass for a system call that had been left alone, and its page then could not run under an emulator. That stopped RocksDB's example under QEMU.
Only real calls are looked at now. Test: `under_an_emulator_no_jump_to_a_stub_is_taken_for_a_system_call`.

Still open (`tests/audit/run executables-16`): loops in generated code, in functions that use AVX or have no unwinding table, and with no five bytes for a jump. A loop that waits over a second inside an outer loop with no way out is also left to the watchdog.
No fix was built for those. A thread must be stopped at the same instruction in every run, so a timer will not do, and emulators have no hardware counters. That leaves running such code from copies,
which made Node five times as slow ([executables-18](executables-18-real-processor-shows.md)), and a switch of threads would have to save AVX's registers too.

**Review.** C++ from GCC and Clang, Rust and Go, in 13 builds, and other programs, among them Python, Perl, LuaJIT, Node and OpenSSL, printed what they do on Linux.
Small functions in assembly did not: see [review-220](review-machine-220-rewriting-breaks-correct-code.md).
