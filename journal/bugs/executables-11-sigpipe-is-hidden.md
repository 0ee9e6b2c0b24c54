# executables-11: a server that forgot SIGPIPE survived

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

The second write to a peer that had closed gave `ECONNRESET` and no signal. `sendfile` never raised it.

## Cause

A reset after the peer's FIN was treated as any other, and only `write` raised the signal.

## Fix

Such a reset gives `EPIPE`, and one function raises SIGPIPE for every kind of write.

## Test

The conformance suite `closing`.

## Cost

None.

**Review.** A child's write to a closed pipe, and a write after the reader was cancelled, matched Linux.
