# replay-2: a timed wait made the verdict depend on the uptime

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
With `park_timeout`, 2 of 16 seeds failed at an uptime of ten minutes, and none at 100 days.

## Cause
The deadline came from the simulated clock, and the filter let `futex` through to the real one.

## Fix
A `futex` wait with a deadline is a `sleep`, in the filter and in the wrapper of `syscall`, which serves where there is no filter. Timing out at once was rejected: with a clock that stands still, `recv_timeout` would spin.

## Test
`a_wait_with_a_deadline_is_a_sleep` in `reprise/driver/tests/supervision/os_shim.rs`.

## Cost, and what is left
A handler that waits so is now reported, as the manual always said.
