# SIM-6, tester-32: a slower machine called a long handler a `spin`

Found by the audit of 3b9bb35, in its review of the simulator.

## How it showed
A plan with a handler of half a second had a violation here, and was a `spin` under an emulator. A `spin` that was found there did not replay here.

## Cause
The limit was 5 s of CPU time on any machine.

## Fix
A handler's limit is 40 billion instructions. Emulators and many virtual machines have no hardware counters, and counting in every run would slow them all. So CPU time only
decides when to count: a handler that takes about 0.4 s, in which no machine reaches the limit, ends its run with no verdict. The driver repeats the run in a fresh process,
where the build executes copies of its own code that add to a counter (`build/counting`). That covers the standard library and the C library too. The run that was asked for
is then made again, and told the verdict (`runner/run/counted.rs`). A guided search still goes by time, but what it finds is judged in this way.

Besides [a limit of a minute](review-sim-210-slow-endless-loop.md), two things still go by time. One is the search for the loop's function, which starts at the limit, so a loop that would soon have ended may get another name elsewhere.
The other is a loop that runs only when traced, or only in some processes, which gets ten times the time of the limit.

Still open: an executable's system calls and faults are known by the addresses of its code, so it cannot run from copies. Its work is estimated from its CPU time and
two timed pieces of work (`build/pace.rs`). Its first run can go either way, and a replay leans towards the recorded verdict.
The turns that `loader/turns.rs` counts cannot decide it. They leave out loops that only compute, recursion and generated code, and a turn may be of any length.

## Test
In the driver's `supervision` tests: `a_handler_near_the_limit_gets_its_verdict_by_work_on_any_machine` and `an_endless_loop_is_a_spin_whatever_it_does`.
`a_recorded_verdict_changes_no_count_and_is_compared_with_it` is for handlers, and `an_estimate_of_work_leans_towards_a_recorded_verdict` for the estimate.
The decoder is compared with a disassembler in `counting/decode.rs`. `tests/audit/run sim-6` shows what is open.

## Cost
A run with a slow handler is made three times, and ends its process. Two counted reference seeds of chainkv had their usual hashes, and took three and five times as long. An endless loop that waits for memory takes
a minute to be stopped, and longer under an emulator. The limit is less than 5 s for code that does many instructions in each cycle. Older drivers do not understand a build that asks for a count.

**Review.** A handler that uses `ring`, `blake3`, `sha2`, `zstd`, `crc32fast`, thread-local variables and unwinding had the same trace counted as uncounted, also in a farm's sandbox, and passed under qemu.
Of eleven endless loops, nine were a `spin` after 6 to 53 s of CPU. The other two are review-210. An honest recursion of two seconds was a `spin` too, which is review-211.

**Since then.** No verdict goes by CPU time, for executables or for handlers: see [hangs by evidence](../hangs-by-evidence.md). Nor does [the search for the loop](kt-60-spin-named-by-time.md).
