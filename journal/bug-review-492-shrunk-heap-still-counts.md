# review-492: mappings that `brk` has freed still count towards the limit

Open. The run is `unsupported`, and never passes wrongly.

## How it showed
Found by the reviewer of review-475, at 7f09209b. Five nodes in turn put 7,000 guard pages into their heaps, and gave them back with `sbrk`. The run was `unsupported` for having over 60,000 mappings and gaps,
three times of three. It passes if each node calls `mmap` once more, and on bba2e3ed.

## Cause
The fix of [review-475](bug-review-475-unmapped-mappings-still-count.md) counts a process's mappings after four calls, and `brk` is not among them (`kernel/dispatch.rs`).

## Fix
None was tried: it was found after the round's last change of code. Counting after `brk` too should do.

## Test
`tests/audit/run review-492`, which is expected to fail.

## Cost
No code changed.
