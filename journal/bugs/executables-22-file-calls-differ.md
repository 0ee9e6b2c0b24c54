# executables-22: calls on files silently did something else

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`RWF_APPEND` overwrote a log, names that are not UTF-8 became one file, a waiter for a lock was not woken, and several flags and calls were ignored.

## Cause

They were not emulated, and did not say so.

## Fix

Now emulated: `RWF_APPEND`, any bytes in names, `EDEADLK`, waking on `close`, the alignment of `O_DIRECT`, setting times, link counts, a socket's file type,
`f/` and `missing/../f`, and `MADV_WIPEONFORK`. Now `unsupported`: `RLIMIT_FSIZE`, `/dev/shm`, files of over 16 GiB, `MAP_FIXED` over static data,
`MADV_REMOVE`, and `MADV_DONTNEED` on a writable copy of a file.

## Test

The conformance suites `files`, `file_details` and `protection`, and `what_is_not_emulated_is_never_ignored` in `reprise/linux/tests/linux/failures.rs`.

## Cost

More is `unsupported`, and the guide lists it. The hard limit of the stack is now 8 MiB, which is all that it ever had.

**Review.** Reading through `O_PATH`, copying into a file that appends, and punching a hole without `FALLOC_FL_KEEP_SIZE` succeeded, and now fail as
on Linux (suite `file_details`). A lowered `RLIMIT_NOFILE` was ignored, and passing it is now `unsupported`.

Permissions, and the slash in creating `name/`, were still ignored. The owner's permissions are now enforced, and the disk keeps them and the time
of modification across restarts. Then every call of the dispatcher was read once. `kernel/arguments.rs` refuses the flags that Linux refuses, and stops at those
that are not emulated. Socket options, limits, priorities, sessions and `prctl` are each emulated, remembered or `unsupported`. Tests: the suites
`permissions`, `bad_arguments` and `socket_options`, and `a_read_only_file_stays_so_after_a_restart`.

**Review.** Too much had become `unsupported`: see [review-120](review-120-ordinary-settings-are-unsupported.md).

With permissions not enforced, the suite `permissions` and the test of a read-only file fail.
