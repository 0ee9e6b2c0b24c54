# linux-19: more calls differed in silence

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
A second `connect` after a refusal returned 0, `TCP_INFO` always said ESTABLISHED, a Unix peer never reset, `PR_SET_PDEATHSIG` ignored the end of a thread, and a removed directory's descriptor led to its successor.
A child of `fork` lost its signal stack, a thread's CPU clock counted the whole machine, a pair of Unix datagram sockets acted as a connection, and a child of `vfork` shared only some stack.

## Cause
Each was a short cut of its own.

## Fix
Each now does as Linux does. A removed directory gets a path that nothing else can have. A parent with one thread lends its whole address space to a child of `vfork`.

## Test
`reprise/linux/tests/linux/other_processes.rs` and `random_calls.rs`. [The journal of the second](../random-calls.md) lists what more it found.

## Cost, and what is left
A parent with several threads still shares only the top of its stack with a child of `vfork`. Its other threads run on, and two processes cannot have one address space here.
Copying back static data alone would leave the allocator's state at odds with the heap. `a_child_of_vfork_shares_all_memory_with_several_threads` shows it.

**Later.** [Doubted failures](../doubted-failures.md) tells how what was left here was ended.
