# executables-8: shared mappings were not shared

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A child's stores never reached the file. Two mappings of a file disagreed, a semaphore in a file woke no other process, and `getrandom` into a mapping gave `EFAULT`.

## Cause

`fork` dropped the mappings, changes were written back only at system calls, futexes were known by address, and only reads could write to a clean page.

## Fix

A child inherits the mappings. Changes are written back at each switch of process. While one copy of a page is being changed, the process's
other copies fault, which updates them. A shared futex is known by its place in the file. Any system call can write to a mapping.

## Test

The conformance suite `shared_mappings`, and `a_forked_child_saves_through_its_parents_mapping` in `reprise/cli/tests/executables/saved_data.rs`.

## Cost

Changing between two mappings of one page takes two faults each time. A string move from one to the other is `unsupported`.

**Review.** A random mix of stores, reads, writes, truncations, holes, `mremap`, `mprotect` and forks over three overlapping mappings matched Linux
for 6,000 steps. One store that spanned two mappings of a page, as in a ring buffer of one page, hung the simulator. Any instruction that needs both
is now `unsupported`; test: `what_is_not_emulated_is_never_ignored`.
