# review-120: settings that ordinary servers make were `unsupported`

Found by a review of the fixes that followed the audit.

## How it showed

A Java 17 program got no verdict once it opened a socket, since the JDK asks for `SO_INCOMING_NAPI_ID`. Nor did a program that set a generous limit on memory, CPU time or processes, asked for `IP_PKTINFO`, or only tried an option such as `TCP_INQ`.

## Cause

The fix for executables-22 stopped at every setting that it did not enforce, whether or not the program came to depend on it.

## Fix

That option and a few that only tune speed are answered. Those limits are accepted, and a run is `unsupported` only when it passes one. A datagram comes with its destination and its type of service if they are asked for.
Timestamps and credentials are `unsupported` only in a `recvmsg` that has room for them, and `IP_FREEBIND` only for a foreign address.
Options that older kernels lack fail with `ENOPROTOOPT`, and a program that then fails is not blamed.

## Test

The conformance suite `server_settings`. In `what_is_not_emulated_is_never_ignored`, the cases of limits now pass their limits.
By hand, small Java, Node and Python servers that use TCP and files run to their ends.

## Cost

Four comparisons in each system call, and a sum of the mappings while a limit on memory is set. A datagram's type of service arrives as zero.

**Review.** The IPv6 control messages match Linux, and a child that passes an inherited limit is `unsupported`. But so was a program that only forbade itself more processes, as sandboxes do,
or that limited files to 1 TiB. Both run now (suite `server_settings`). `TCP_CONGESTION` accepted any name, and always read as `cubic`. It now takes only Linux's names, and remembers them (same suite).
