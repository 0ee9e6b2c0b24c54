# review-475: mappings that were unmapped still counted towards the limit

## How it showed
Five nodes in turn made 7,000 scattered mappings, and each freed them with one `munmap`. The run was `unsupported` for having over 60,000, and bba2e3ed passes it. Found by the reviewer of review-394.

## Cause
The fix of [review-394](review-394-scattered-mappings.md) counted a process's mappings only before each call, so what its last call freed still counted.

## Fix
They are also counted after `mmap`, `munmap`, `mremap` and `mprotect`.

## Test
`mappings_that_a_process_has_unmapped_do_not_count_towards_the_limit` in `reprise/linux/tests/linux/failures.rs`, which fails without the fix.

## Cost
Each of those calls takes one more pass over its process's protected ranges.

**Review.** The original script holds. So does the same run when the mappings are ended by `mprotect`, `MAP_FIXED`, `mremap`, `exec`, an exit or SIGKILL, and it is still `unsupported` if the nodes keep them.
Those that `brk` frees still count, though bba2e3ed passes that run ([review-492](review-492-shrunk-heap-still-counts.md), open).
