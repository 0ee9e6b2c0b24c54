# SIM-6, tester-32: a slower machine called a long handler a `spin` (fixed for handlers, not for executables)

## How it showed
A plan with a handler of half a second had a violation here, and was a `spin` under an emulator. A `spin` that was found there did not replay here.

## Cause
The limit was 5 s of CPU time on any machine.

## Fix
A handler's limit is 40 billion instructions. Emulators and many virtual machines have no hardware counters, and counting in every run would slow them all. So CPU time only
decides when to count: a handler that takes about 0.4 s, in which no machine reaches the limit, ends its run with no verdict. The driver repeats the run in a fresh process,
where the build executes copies of its own code that add to a counter (`build/counting`). That covers the standard library and the C library too. The run that was asked for
is then made again, and told the verdict (`runner/run/counted.rs`). A guided search still goes by time, but what it finds is judged in this way.

Two things still go by time. One is the search for the loop's function, which starts at the limit, so a loop that would soon have ended may get another name elsewhere.
The other is a loop that runs only when traced, or only in some processes, which gets ten times the time of the limit.

Still open: an executable's system calls and faults are known by the addresses of its code, so it cannot run from copies. Its work is estimated from its CPU time and
two timed pieces of work (`build/pace.rs`). Its first run can go either way, and a replay leans towards the recorded verdict.

## Test
In the driver's `supervision` tests: `a_handler_near_the_limit_gets_its_verdict_by_work_on_any_machine` and `an_endless_loop_is_a_spin_whatever_it_does`.
`a_recorded_verdict_changes_no_count_and_is_compared_with_it` replaces a test of how far the limit on time leant towards a recorded verdict.
The decoder is compared with a disassembler in `counting/decode.rs`. `tests/audit/run sim-6` shows what is open.

## Cost
A run with a slow handler is made three times, and ends its process. Two counted reference seeds of chainkv had their usual hashes, and took three and five times as long. An endless loop that waits for memory, or that computes with floating-point numbers under an emulator, takes
far longer than 5 s to be stopped. The limit is less than 5 s for code that does many instructions in each cycle. Older drivers do not understand a build that asks for a count.
