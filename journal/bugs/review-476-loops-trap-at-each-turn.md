# review-476: compiled loops trapped at each turn

## How it showed
At f7ccbb97, in C at a fixed address, 200,000 turns of a loop before a tail call through a pointer took over 8 simulated seconds, and under 1 ms on Linux.
A correct program missed its deadline, and one that aborts after the loop passed. bba2e3ed is right about both. Found by the reviewer of review-391.

## Cause
The fix of [review-223](review-machine-223-computed-label.md) made a site trap, where its jump would cover two instructions, in any function with a jump through a register that was pointed into.
At a fixed address every branch target counts as that, and so do the entries of a `switch`'s table. A trap costs as much simulated time as 256 preemption points.

## Fix
Being pointed into is no longer a sign of hidden labels. Compiled code that takes a label's address does give a sign, so even there only a system call traps for it.
Every other site chooses between a jump and a trap as at bba2e3ed.

## Test
`a_compiled_loop_beside_a_computed_jump_meets_its_deadline` in `reprise/linux/tests/linux/failures.rs`. Both of its loops fail without the fix.

## Cost
Most of review-223 is open again, as at bba2e3ed: four of its cases became expected failures. They compute a label just beside a preemption point, which is far rarer than these loops.
In a function that names one of its labels, an inline system call may still trap where bba2e3ed's did not. Trace hashes change for programs that took the traps.

**Review.** The original script holds, also with `-static`. Loops before a tail call, with atomics in a `switch`, with computed labels and around `snprintf` take the simulated time that they did at bba2e3ed, in six builds with gcc and clang.
The inline system calls that still trap can change a verdict, where bba2e3ed is right ([review-491](review-491-inline-calls-trap.md), open).
A second reader checked the changes to `conformance.rs`. They are less strict, as the cost above says: four cases that had to pass no longer have to, because their fix was undone and not because they were wrong.
The expected failure demands only that `label_at_a_branch` fails, and ends before the build at a fixed address, so it would not notice a change in those four. The two old cases at a system call are checked as before, and the third is new.
Run one by one, in both kinds of build, those three give Linux's answer and crash on bba2e3ed. The other five crash on both.
