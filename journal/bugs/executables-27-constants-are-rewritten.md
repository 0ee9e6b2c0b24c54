# executables-27: the loader rewrote constants that lie among the code

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A 16-byte table in `.text` started with a jump instruction in the simulator.

## Cause

Any gap between functions that decoded was taken for code.

## Fix

In a short gap, from the first address that an instruction, a pointer or a data symbol names, nothing is rewritten, except a signal's return stub. If that part is code after all, the backstop catches its
system calls. If it reads as a function with `cpuid` or an unportable instruction, its page runs a step at a time, as generated code does.

## Test

The conformance suites `protection` and `static_data`.

## Cost

A function with no symbol and no unwinding table has no preemption points, if it lies in such a gap and its address is taken. If it makes a system call,
its page cannot run under an emulator. 

**Review.** A table of the bytes of `syscall`, `cpuid` and `rdtsc` is now left alone (suite `protection`).

**Review.** A table was still rewritten if it lay inside a function's own size, or if code named only its middle. Now bytes in a function that it names itself and no jump or pointer leads to
are left alone, and so is the whole of a gap that nothing leads into. Test: the suite `static_data`. A table in a function that only a pointer or another function names was still taken for code ([review-222](review-machine-222-table-inside-a-function.md)).
