# executables-15: `pthread_exit` was reported as a crash

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A C program that called `pthread_exit` or `pthread_cancel` got `program_crash: SIGABRT`.

## Cause

glibc loads `libgcc_s.so.1` by itself, and a build held only the libraries that headers name.

## Fix

A build that has glibc has that library too.

## Test

`a_c_program_can_end_a_thread` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost

Such a build is larger by that file.

**Review.** Cancelling a blocked thread ran its clean-up handler, as on Linux.
