# executables-14: x87 state leaked between threads, nodes and runs

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

After one node called `fesetround`, another printed 0.21 as 0.3, and so did the next seed.

## Cause

A switch kept only the SSE registers, and the simulator ran on with the program's MXCSR.

## Fix

A switch saves and loads everything with `fxsave` and `fxrstor`, and resets the state for the simulator. Signal frames hold it all, and a handler starts afresh.

## Test

The conformance suite `thread_state`.

## Cost

Each switch takes longer. That was not timed.

**Review.** Read the switch and the signal frames, and compared a dozen functions of `double` and `long double` with Linux. Nothing was found.
