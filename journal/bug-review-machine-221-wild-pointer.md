# review-221: a wild pointer to an address that was never mapped raises no signal

## How it showed
A review of executables-10 stored to an address that `mmap` had not handed out. That is a segfault on Linux, and passes in the simulator.

## Cause
A process's room for mappings is really mapped a gibibyte at a time, so that `mmap` needs no real system call. Only pages that were handed out and taken back are shut.

## Fix
Open, and none was tried. Shutting the rest needs a real `mprotect` in each `mmap`, and a change to how a forked process's pages are moved.

## Test
`tests/audit/run review-221`, an expected failure.

## Cost
None yet.
