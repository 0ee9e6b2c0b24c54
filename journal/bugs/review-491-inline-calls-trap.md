# review-491: inline system calls trap in a function that names itself and has a computed jump

A program that failed after very many such calls could pass.

## How it showed
Found by the reviewer of review-476, at 7f09209b. A function in C makes 500,000 inline system calls, stores its own address, and ends with a call through a pointer. That takes about 0.1 s on Linux.
The correct program missed a deadline of 3 s, and one that aborts afterwards passed a run of 4 s with a calm of 4 s, twice of twice. Both verdicts are right if the function does not store its address, and on bba2e3ed.
In another program 20,000 such calls took about 500 ms of simulated time, and 12 ms on bba2e3ed. A function at a fixed address that takes a label's address is slowed as much.

## Cause
What is left of the fix of [review-223](review-machine-223-computed-label.md). In a function that may hide labels, a system call traps unless one instruction has room for the jump, and each trap costs simulated time.
[review-476](review-476-loops-trap-at-each-turn.md) kept that as a cost. `names_a_label` in `loader/targets.rs` also takes the function's own start for a label. Calls of the C library's functions from there do not trap.

## Fix
A trap takes no simulated time, except in a loop that only waits. How an instruction was rewritten is the simulator's business, and must not show in a run.

## Test
`with_inline_calls` in `a_compiled_loop_beside_a_computed_jump_meets_its_deadline`.

## Cost
A loop that traps at each turn takes more real time for each simulated second.
