# review-122: a program that is refused a mapping over its main stack is blamed for a failed start

## How it showed
A review embedded a JVM on a program's main thread. It was refused `MAP_FIXED` over its stack, and was reported as a failed start.

## Cause
The main stack lies outside what a node may map, so `kernel/mmap.rs` refuses with `ENOMEM`. A program that then exits at once is rightly `unsupported`.
But opening a file on the disk counts as having carried on (`is_progress` in `kernel/dispatch.rs`), so one that first writes an error report is blamed. That may follow any refusal.

## Fix
Open, and none was tried.

## Test
`tests/audit/run review-122`, an expected failure. Its small C program passes on Linux. No JVM is in the test.

## Cost
None yet.
