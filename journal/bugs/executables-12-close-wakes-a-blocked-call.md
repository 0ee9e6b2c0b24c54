# executables-12: `close` woke a blocked call, or gave it another file

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

Closing a descriptor ended another thread's `read`, which on Linux goes on. If the number was used again, the `read` returned the new file's bytes.

## Cause

A call that waits is made again from the start, and looked its descriptor up each time.

## Fix

The call holds a reference to the object on which it waits, until it ends.

## Test

The conformance suite `closing`.

## Cost

None. A call that waits for a file lock still looks its descriptor up again.

**Review.** Cancelling a blocked reader released its file, and `shutdown` ended a blocked `accept`, as on Linux.
