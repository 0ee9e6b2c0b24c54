# review-221: a wild pointer to an address that was never mapped raised no signal

## How it showed
A review of executables-10 stored to an address that `mmap` had not handed out. That is a segfault on Linux, and passed in the simulator. Found by the reviewer of executables-10.

## Cause
A process's room for mappings was really mapped a gibibyte at a time, so that `mmap` needed no real system call. Only pages that were handed out and taken back were shut.

## Fix
That room is now mapped with no access, and `mmap` opens what it hands out. A process's memory is shut again when it ends, and a forked child's is unmapped,
so neither a relative nor a later run finds any of it open. Such a fault has the code `SEGV_MAPERR`, as on Linux.

`mremap` had the same mistake: it left open the reserved pages that it moved, and any hole in its range. The first are now shut, and the second is `EFAULT`.

A pointer that is wild enough to reach another node, or the simulator, is still a limit of the design.

## Test
The conformance suite `wild_pointers`, which fails without the fix.

## Cost
One more real `mprotect` for each `mmap`. With review-222 and 223, eight checked seeds of each of the five examples took 1% to 8% more CPU than at bba2e3ed, in two trials on a busy machine.
