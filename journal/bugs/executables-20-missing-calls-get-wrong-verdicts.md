# executables-20: a refused call blamed a correct program, or hid a crash

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A panic over a refused `inotify_init` was a `program_panic`, an exit 5 ms after a refusal was a `failed_start`, and a SIGSEGV after a refusal was not shown.

## Cause

The panic was reported first, only a millisecond counted, and the way that the process ended was dropped.

## Fix

The report of a refusal says how the process then failed. It replaces a panic, covers an exit within a second, and names a signal with its stack.

## Test

`a_failure_after_a_refused_call_blames_no_program_and_hides_no_crash` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost

A real failure to start that comes within a second of a refusal, with no file opened or synced between them, is `unsupported`.

**Review.** Only read. A crash within a millisecond of a refusal keeps its signal and stack. Nothing was found.
