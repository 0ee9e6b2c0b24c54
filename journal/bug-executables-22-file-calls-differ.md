# executables-22: calls on files silently did something else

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

A socket's file type is forgotten at a restart, as permissions are.

**Review.** Reading through `O_PATH`, copying into a file that appends, and punching a hole without `FALLOC_FL_KEEP_SIZE` succeeded, and now fail as
on Linux (suite `file_details`). A lowered `RLIMIT_NOFILE` was ignored, and passing it is now `unsupported`. Still ignored: permissions, and the slash
in creating `name/`.
