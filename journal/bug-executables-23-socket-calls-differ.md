# executables-23: calls on sockets silently did something else (partly fixed)

## How it showed

A connection went to the wrong one of two listeners, `shutdown` did not wake a UDP reader, and several options did nothing.

## Cause

They were not emulated, and did not say so.

## Fix

Now emulated: the destination of a connection within a machine, that `shutdown`, `F_SETPIPE_SZ`, `EPOLLRDNORM`, `SO_LINGER` of zero, `MSG_TRUNC`,
a port that was bound before `connect`, and `SIOCOUTQ`. `MSG_OOB` is `unsupported`. An accepted connection holds its port, also in TIME_WAIT.
Still wrong: that ends with the node's main process, so a restarted server needs no `SO_REUSEADDR`
(`tests/audit/executables/repro/executables-23-restart-needs-no-reuseaddr`). The audit's own correct Redis server does not set it.

## Test

The conformance suite `closing`.

## Cost

None.

**Review.** Added TIME_WAIT within one life of a node. Test: the suite `ports`.
