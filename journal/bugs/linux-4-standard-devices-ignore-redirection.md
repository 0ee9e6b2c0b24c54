# linux-4: `/dev/stdin`, `/dev/stdout` and `/dev/stderr` ignored redirection

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
A final script that pipes into `grep /dev/stdin` failed on Linux, and passed here.

## Cause
They were the null device and the node's log.

## Fix
They are links to `/proc/self/fd`. Opening a file with no name through those now obeys `O_TRUNC`. Of linux-19, a read of `/dev/zero` or `/dev/urandom` no longer stops at 1 MiB.

## Test
The suite `redirection` in `reprise/linux/tests/linux/programs/conformance.c`, which is compared with real Linux.

## Cost, and what is left
None.
