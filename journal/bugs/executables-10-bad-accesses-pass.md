# executables-10: accesses that kill a program on Linux passed

Found by the audit of 3b9bb35, in its check of executables.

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

Each `munmap` and `mprotect` makes real system calls. So does an `mmap` without `PROT_WRITE`. Each dynamically linked file adds one for its relocated constants.

**Review.** The protection given to `mmap` was ignored, as was `PROT_NONE` on a shared mapping, and `MADV_DONTNEED` lifted any protection. A private
mapping raised no SIGBUS, missed later writes to its file, and grew by zeros. All fixed; tests: the suites `protection` and `private_mappings`.

`mprotect` still did nothing to static data, the heap or the main stack, any page could run, and `mremap` lost a protection. All are now enforced, and
static data moves between processes in pieces that each have one protection. Tests: the suites `static_data` and `generated_code`.

**Review.** Thirty-odd accesses were compared with Linux. Running a file's constants or the main stack, and using memory past the heap's end, still passed, and
`mprotect` across a hole succeeded. All four are fixed, at the cost of an `mprotect` for each `brk`; tests: the suites `doubtful_code` and `static_data`.
A call into a closed library passed too ([review-123](review-123-library-outlives-dlclose.md)). So did a wild pointer to an address that `mmap` had yet to hand out ([review-221](review-machine-221-wild-pointer.md)).
