# review-244: a program that only stands in for a simulation died at its start

Found by the project's tests.

## How it showed
The small programs with which the tests of compiling work ended with SIGILL.

## Cause
Every `xgetbv` had become a trap. The C library starts with one, unless the simulator answers `cpuid` for it.

## Fix
Instructions are trapped only in a program whose `cpuid` is replaced, which every simulation's is.

## Test
The existing `supervision::edits` and `supervision::patches`.

## Cost
None.

**Review.** Stand-ins with build scripts ran, with and without patches, and a real simulation's `rcpss` was still a finding.
