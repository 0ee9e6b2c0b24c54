# executables-25: calls that Linux answers crashed the simulator (partly fixed)

## How it showed

A large hole, a shrunk mapping, two epoll instances that watch each other, and bad addresses in `mremap`, `sendmsg` and `clock_gettime` were blamed on the program.

## Cause

Ranges were allocated whole, or used unchecked.

## Fix

Holes are punched a piece at a time, and the others fail as on Linux. `clock_gettime` catches only a pointer near null or a negative one, and `int 0x80` in
generated code still kills the simulator.

## Test

The conformance suites `file_details`, `protection` and `closing`.

## Cost

None.
