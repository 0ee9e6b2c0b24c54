# review-394: the simulator panicked on some 33,000 scattered mappings

## How it showed
Five nodes each mapped 7,000 pages with gaps between them. bba2e3ed runs that, and b1d361e7 panicked. Found by the reviewer of review-221.

## Cause
Since [review-221](review-machine-221-wild-pointer.md), each gap has no access, so it and each mapping are mappings of the real kernel. All nodes share one process, which may have 65,530 by default.

## Fix
The simulator counts the runs of pages with one protection in all processes, before each call that changes mappings and before a fork. Past 60,000 the run is `unsupported`, on any machine.

Linux also kept such mappings apart once they were shut again, so 30,000 were left for later runs. It joins them now, since a process's room is written once before it is split.

A run past the limit could only go on with its gaps left open, so that wild pointers would pass again. That was the worse bug.

## Test
`more_scattered_mappings_than_the_real_kernel_may_allow_are_unsupported` in `reprise/linux/tests/linux/failures.rs`, which panics without the fix.

## Cost
The program that showed the bug is `unsupported`, although bba2e3ed runs it. Each such call takes one more pass over its process's protected ranges.

**Review.** The original case is `unsupported`, as the cost says. Hunts in which each seed scatters up to 25,000 mappings somewhere else, with and without forks, did not panic, and 9,000 threads still run.
A process is counted only before each call, so what its last `munmap` freed still counted: five nodes that held 7,000 mappings one after another were `unsupported` (review-475). bba2e3ed runs that.
