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
Each gap between mappings is now a real mapping, so a run can have only about 30,000 scattered ones ([review-394](review-394-scattered-mappings.md)).
One more real `mprotect` for each `mmap`. With review-222 and 223, eight checked seeds of each of the five examples took 1% to 8% more CPU than at bba2e3ed, in two trials on a busy machine.

**Review.** A program that checks random `mmap`, `munmap`, `mprotect`, `mremap` and `fork` calls against a model passed 24 seeds with faults. Programs in Rust, Go, Python, Node, Ruby, Perl, PHP and Lua still ran.
At ce98b6ef, 35,000 scattered mappings over five nodes made the simulator panic, which bba2e3ed did not (review-394). On both, a store to an unmapped page of the heap passed (review-395).
The deleted script still holds, and `wild_pointers` is at least as strict.
