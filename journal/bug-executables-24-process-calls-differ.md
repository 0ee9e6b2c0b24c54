# executables-24: signals and children silently did something else (partly fixed)

## How it showed

`kill(-child, SIGTERM)` killed the caller, a robust mutex blocked for ever, SIGCHLD had no details, and orphans went to the main process.

## Cause

They were not emulated, and did not say so.

## Fix

Now emulated: process groups, robust mutexes, SIGCHLD's details and ignoring it, orphans, `PR_SET_PDEATHSIG`, and `signalfd` after `raise`. Now `unsupported`:
stopping a process, a second pending real-time signal, subreapers, and over eight programs at once. Still wrong: a failed `posix_spawn` shows as a child that exits with 127.

## Test

The conformance suites `families` and `thread_state`.

## Cost

None.
