# executables-24: signals and children silently did something else

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`kill(-child, SIGTERM)` killed the caller, a robust mutex blocked for ever, SIGCHLD had no details, and orphans went to the main process.

## Cause

They were not emulated, and did not say so.

## Fix

Now emulated: process groups, robust mutexes, SIGCHLD's details and ignoring it, orphans, `PR_SET_PDEATHSIG`, and `signalfd` after `raise`. Now `unsupported`:
stopping a process, a second pending real-time signal, subreapers, and over eight programs at once. What a child of `vfork` changes in the top 4 KiB
of its parent's stack reaches the parent, so a failed `posix_spawn` fails. Its other stores do not.

## Test

The conformance suites `families` and `thread_state`.

## Cost

None.

**Review.** A double fork, a signal to a group, `posix_spawnp` of a missing program and an ignored SIGCHLD matched Linux.
