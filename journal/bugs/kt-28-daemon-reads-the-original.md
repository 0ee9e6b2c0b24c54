# KT-28: a daemon could compile the original of a patched file

Found by a reading of the project's own records.

## How it showed

A build script gave a running daemon a path in the real tree, and the build lacked the patch.

## Cause

A process that is running already is not traced.

## Fix

The tracer sees a call to a local socket that the compilation has not bound, or a write to a named pipe. If there was one, any opening of a patched file's original, as inotify reports it, refuses the build. A base's compilation watches the change's files in the same way. [fixes-7](fixes-7-reader-is-taken-for-a-daemon.md) later narrowed which openings count.

## Other options

inotify alone cannot tell a daemon from an editor. The call alone would refuse a daemon that compiles the copy.

## Cost

After such a call, the next patched build compiles the user's crates from scratch, and another program that opens the original meanwhile has the build refused. A daemon that answers from its memory is still unseen.

## Test

`driver/tests/supervision/patches.rs`: `a_running_daemon_may_compile_the_copy_but_not_the_original`.
