# security-17: A build could make its worker open any path

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A build's debugging information named a split file, which was a named pipe. At the build's first crash the worker opened it, and waited.

## Cause

`addr2line::Loader` follows such names.

## Fix

Addresses are looked up in the executable's own bytes.

## Test

`no_file_that_a_build_names_is_opened` in `reprise/driver/src/runner/build/symbols.rs`.

## Cost

The executable is read, not mapped, for each backtrace with a new address. A build with split debugging information has no inlined calls in its backtraces.

**Review.** Named pipes in `.gnu_debuglink` and `.gnu_debugaltlink`, and compressed sections that claim 1 TiB, did not hold up the worker.
