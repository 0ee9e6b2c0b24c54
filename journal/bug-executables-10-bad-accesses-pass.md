# executables-10: accesses that kill a program on Linux passed

## How it showed

An access past a mapped file's end, after `munmap` or against `mprotect` passed. A store after `munmap` spoilt later seeds.

## Cause

Only stacks' guard pages and the clean pages of writable shared mappings were really protected.

## Fix

Pages past the end of a shared mapping's file raise SIGBUS. Read-only shared mappings, unmapped pages and mappings given to `mprotect` are
protected, also in a child. Making a program's constants writable is `unsupported`.

## Test

The conformance suites `protection` and `shared_mappings`.

## Cost

Each `munmap` and `mprotect` makes real system calls. A private mapping is still writable until its first `mprotect`, and can be read past its file's end.
