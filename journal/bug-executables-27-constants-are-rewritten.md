# executables-27: the loader rewrote constants that lie among the code (partly fixed)

## How it showed

A 16-byte table in `.text` started with a jump instruction in the simulator.

## Cause

Any gap between functions that decoded was taken for code.

## Fix

In a short gap, from the first address that an instruction names, only what would reach the real machine is rewritten. Even that is left alone unless the bytes also
read as a return, a jump or a move to `eax`. A table that reads as a whole function is still changed
(`tests/audit/executables/repro/executables-27-table-that-reads-as-a-function`).

## Test

The conformance suite `protection`.

## Cost

A function with no symbol and no unwinding table has no preemption points, if it lies in such a gap and its address is taken.

**Review.** A table of the bytes of `syscall`, `cpuid` and `rdtsc` is now left alone (suite `protection`).
