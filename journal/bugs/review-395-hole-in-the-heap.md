# review-395: a store to a page that was unmapped from the heap passed

## How it showed
A program unmapped a page from `sbrk` and stored to it. That is a segfault on Linux, and passed in the simulator, as at bba2e3ed. Found by the reviewer of review-221.

## Cause
`munmap` knew only the pages that `mmap` had handed out, and did nothing to the heap.

## Fix
Such a page is now cleared and shut until the heap shrinks past it, and `mprotect` fails there. A fault there, or past the heap's end, has the code `SEGV_MAPERR`.

The reviewer also read just past the end of `.bss` with no signal. A program's stubs and libraries are mapped there, so that is a wild pointer which reaches the simulator's memory, a limit of the design.

## Test
The last lines of the conformance suite `wild_pointers`, which differ from Linux without the fix.

## Cost
None.

**Review.** The original case holds. A program that checks random `brk`, `munmap`, `mprotect`, `madvise` and `fork` calls on its heap against a model passed on Linux, and passed 16 seeds with faults, both static and dynamic.
