# executables-23: calls on sockets silently did something else (partly fixed)

## How it showed

A connection went to the wrong one of two listeners, `shutdown` did not wake a UDP reader, and several options did nothing.

## Cause

They were not emulated, and did not say so.

## Fix

Now emulated: the destination of a connection within a machine, that `shutdown`, `F_SETPIPE_SZ`, `EPOLLRDNORM`, `SO_LINGER` of zero and `MSG_TRUNC`. `MSG_OOB`
is `unsupported`. Still wrong: `connect` forgets a bound port, there is no TIME_WAIT, and `SIOCOUTQ` is zero.

## Test

The conformance suite `closing`.

## Cost

None.
