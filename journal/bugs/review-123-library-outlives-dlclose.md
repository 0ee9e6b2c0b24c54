# review-123: a library stayed in memory after `dlclose`

Found by a review of the fixes that followed the audit.

## How it showed
A review of executables-10 called a function of a library that it had closed. That is a segfault on Linux, and passed in the simulator.

## Cause
The dynamic linker's `munmap` of a library did nothing. A node's forked processes share the pages of a library's code, and its next boot uses them again.

## Fix
The process loses all access to the library. Its code stays mapped, and is shut only while that process's address space is in place.

## Test
`a_call_into_a_closed_library_is_a_crash_but_only_in_the_process_that_closed_it` in `reprise/cli/tests/executables/verdicts.rs`. It fails without the fix.

## Cost
A few calls of `mprotect` for each closed library, whenever forked processes take turns. A library that is opened again gets a new address, where Linux may give the old one.
