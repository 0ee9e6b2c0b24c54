# review-122: a program that was refused a mapping over its main stack was blamed for a failed start

Found by a review of the fixes that followed the audit.

## How it showed
A review embedded a JVM on a program's main thread. It was refused `MAP_FIXED` over its stack, and was reported as a failed start.

## Cause
The main stack lies outside what a node may map, so the call failed with `ENOMEM`. A program that then exits at once is `unsupported`.
But opening a file on the disk counted as having carried on, so one that first wrote an error report was blamed. That could follow any refusal.

## Fix
Anonymous `MAP_FIXED` and `munmap` work on the main stack. A fixed address anywhere else outside the node's mappings is `unsupported` at once, since Linux would grant it.
After a refusal, opening a file shows progress only if the program can read what the file held.

## Test
The conformance suite `main_stack`, the case `foreign_address` in `reprise/linux/tests/linux/failures.rs`, and `refused_and_reports` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost
A program that is refused a call, only writes new files, and exits with an error within a second for a reason of its own, is `unsupported` and no longer a `failed_start`.

**Review.** A guard page on the main stack behaves as on Linux in a forked child that maps over it again, and in its parent.
