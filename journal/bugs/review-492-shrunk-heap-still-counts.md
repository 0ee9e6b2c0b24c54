# review-492: mappings that `brk` has freed still count towards the limit

The run was `unsupported`, and never passed wrongly.

## How it showed
Found by the reviewer of review-475, at 7f09209b. Five nodes in turn put 7,000 guard pages into their heaps, and gave them back with `sbrk`. The run was `unsupported` for having over 60,000 mappings and gaps,
three times of three. It passes if each node calls `mmap` once more, and on bba2e3ed.

## Cause
The fix of [review-475](review-475-unmapped-mappings-still-count.md) counts a process's mappings after four calls, and `brk` is not among them (`kernel/dispatch.rs`).

## Fix
They are counted after `brk` too.

## Test
`guard_pages_in_a_heap_that_has_shrunk_do_not_count_towards_the_limit`.
