# executables-27: the loader rewrote constants that lie among the code

## How it showed

A 16-byte table in `.text` started with a jump instruction in the simulator.

## Cause

Any gap between functions that decoded was taken for code.

## Fix

In a short gap, from the first address that an instruction names, only what would reach the real machine is rewritten. A table that decodes whole and
holds a system call, `cpuid` or `rdtsc` is still changed.

## Test

The conformance suite `protection`.

## Cost

A function with no symbol and no unwinding table has no preemption points, if it lies in such a gap and its address is taken.
