# replay-7: what a dead process did was a finding (also replay-12)

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
An `unwrap` after `Host::exit`, or an assertion in a node's destructor, failed every seed. No real process runs either.

## Cause
The simulator lets a dead process's handler run on, and drops its node, with the traps armed.

## Fix
`afterlife.rs` knows whose code is running. A panic in a dead process's code unwinds to the start of its handler or destructor, and is dropped. `Host::exit` leaves a node's handler by unwinding at once.

Forgetting a dead node, as a real process does, would fill the memory of a process that makes thousands of runs.

## Test
`exit_does_not_return` and `a_dead_processs_destructor_is_not_judged` in `reprise/sim/tests/sim/real_host.rs`. `nothing_runs_after_a_node_exits` in `reprise/driver/tests/supervision/os_shim.rs`.

## Cost, and what is left
Two destructors of one node that both panic still abort, as Rust has it, unless they look at `thread::panicking`.
