# executables-17: the clocks broke guarantees that leases rely on

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`CLOCK_BOOTTIME` stopped during a suspension, a wall-clock deadline ended early after a step, and `CLOCK_MONOTONIC` went back at a restart.
`poll` ended a nanosecond early, sleep counted as CPU time, and a signal did not end the longest sleep.

## Cause

All these clocks were one, which began afresh with each process. An absolute deadline was converted once.

## Fix

`CLOCK_BOOTTIME` adds the time suspended. An absolute deadline is worked out again whenever it seems due. For executables the monotonic clock restarts
only after a power loss. CPU time is what busy threads were charged.

## Test

`the_clocks_keep_their_promises_under_faults` in `reprise/linux/tests/linux/failures.rs`, and the conformance suite `thread_state`.

## Cost

Plans with a restart take another course. Of the ten in `examples/published`, one no longer met its rename, and was aimed at another.
A step forwards or a suspension costs a node one more timer event.

**Review.** A wait on the wall clock or on `CLOCK_BOOTTIME` ended late after a step forwards or a suspension. The simulator now fires the node's timer
then, and the node works its deadlines out again. Test: `a_step_forwards_or_a_suspension_brings_the_end_of_a_wait_nearer`.
