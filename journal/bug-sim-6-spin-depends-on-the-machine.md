# SIM-6, tester-32: a slower machine called a long handler a `spin` (partly fixed)

## How it showed
A plan with a handler of half a second had a violation here, and was a `spin` under an emulator. A `spin` that was found there did not replay here.

## Cause
The limit was 5 s of CPU time on any machine.

## Fix
A handler that reaches the limit has the watchdog time two fixed pieces of work, and gets as much more time as this machine needs for them (`build/pace.rs`).
There are two because qemu took 9 times as long for calls, and 90 times for floating-point arithmetic.

CPU time also no longer changes a recorded verdict. A replay, and the second run of a check, gives ten times the limit to handlers that returned before, and a quarter to
the one that spun. If the verdict still differs, `replay` says so and exits with 2.

Still open: the work is estimated, so the first run of a handler that computes for seconds can go either way. Counting was considered, and not built. Emulators and many
virtual machines have no hardware counters. A count of loop turns would slow every run, and a turn takes from under a nanosecond to milliseconds, so
any one limit would either stop handlers that pass today or let an endless loop run for hours.

## Test
`a_slow_machine_gives_a_long_handler_more_time_and_still_stops_an_endless_one` and `the_limit_on_cpu_time_leans_towards_a_recorded_verdict`, in the driver's `supervision` tests.
`tests/audit/run sim-6` shows what is open.

## Cost
Under an emulator, the first run of an endless loop takes as much longer as its work would. Its later runs are shorter than before, on any machine.
