# review-123: a library stays in memory after `dlclose`

## How it showed
A review of executables-10 called a function of a library that it had closed. That is a segfault on Linux, and passed in the simulator.

## Cause
The dynamic linker's `munmap` of a library does nothing. A node's forked processes share the pages of a library's code, and its next boot uses them again.

## Fix
Open, and none was tried. The pages cannot simply be shut, because the other processes of the node may still need them.

## Test
`tests/audit/run review-123`, an expected failure.

## Cost
None yet.
