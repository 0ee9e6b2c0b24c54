# The simulated disk treated empty reads and writes unlike the real one

Found by random sequences of calls on both hosts.

## How it showed
A read of no bytes past a file's end failed only in simulation. By reading, a write of none there extended the file only in simulation.

## Cause
The real host makes no system call for them. The simulator went by the offset.

## Fix
Both succeed, and change nothing.

## Test
`the_simulated_host_can_answer_random_calls_as_the_real_one_does`: 200 sequences of 40 disk calls, timers, jobs and background writes. The last call races with a background write, and some luck must give the real outcome.
Messages and connections are compared only by the fixed stories of `reprise/sim/tests/conformance`.
