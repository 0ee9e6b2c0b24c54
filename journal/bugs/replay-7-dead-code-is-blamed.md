# replay-7: what a dead process did was a finding (also replay-12)

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
An `unwrap` after `Host::exit`, or an assertion in a node's destructor, failed every seed. No real process runs either.

## Cause
The simulator lets a dead process's handler run on, and drops its node, with the traps armed.

## Fix
`afterlife.rs` knows whose code is running. A panic in a dead process's code unwinds to the start of its handler or destructor, and is dropped.
A trap cannot unwind, so it jumps there (`build/sys/escape.rs`), and what the frames between own is leaked. `process::exit` is left at its very start: the standard library aborts if it is called twice.

At first `Host::exit` also left the handler by unwinding. The outside check of the fix showed that this blames correct nodes: it poisons a mutex that is held, trips guards in `Drop`, and aborts inside a C callback. It was undone.

A deadlock in dead code was also left by that jump. But it takes seconds to detect, and a run has many deaths: `a_leak_or_a_crash_outside_the_handlers_is_a_finding_too` checked no seed in 400 s. That was undone.

Forgetting a dead node, as a real process does, would fill the memory of a process that makes thousands of runs.

## Test
`a_panic_after_exit_only_ends_the_handler` and `a_dead_processs_destructor_is_not_judged` in `reprise/sim/tests/sim/real_host.rs`. `a_panic_after_a_node_exits_is_no_crash` and `a_forbidden_call_after_a_node_exits_is_no_finding` in `reprise/driver/tests/supervision/os_shim.rs`.

## Cost, and what is left
Each handler costs one more call. An endless loop, a deadlock or a bad memory access, after `Host::exit` or in a destructor, is still a finding, since it may interrupt the simulator's own code. Two destructors of one node that both panic still abort, as Rust has it, unless they look at `thread::panicking`.
