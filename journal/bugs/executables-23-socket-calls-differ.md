# executables-23: calls on sockets silently did something else

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A connection went to the wrong one of two listeners, `shutdown` did not wake a UDP reader, and several options did nothing.

## Cause

They were not emulated, and did not say so.

## Fix

Now emulated: the destination of a connection within a machine, that `shutdown`, `F_SETPIPE_SZ`, `EPOLLRDNORM`, `SO_LINGER` of zero, `MSG_TRUNC`,
a port that was bound before `connect`, and `SIOCOUTQ`. `MSG_OOB` is `unsupported`. An accepted connection holds its port, also in TIME_WAIT.
The simulated machine keeps TIME_WAIT until it loses power, so a restarted server needs `SO_REUSEADDR`. The audit's "correct" Redis server
neither sets that nor checks `bind`, so it could not restart on Linux either. `tests/audit/executables` has a copy that sets it, and promise E33 of its `check` uses that.

## Test

The conformance suite `closing`.

## Cost

A server without `SO_REUSEADDR` now fails most seeds that have a `crash` fault, which hides its other bugs until it is fixed.

**Review.** Added TIME_WAIT within one life of a node. Tests: the suite `ports`, and for a restart
`a_server_needs_so_reuseaddr_to_restart_at_once_unless_its_machine_lost_power`.

**Review.** The audit's server was run on real Linux. It answered two requests, was killed, and was started a second later. `bind` failed with `EADDRINUSE`,
`listen` then took a random port, and its own port refused connections both at once and after 65 s, when TIME_WAIT had ended. It closes each connection first, so
no reset spares it, and it never exits, so no supervisor would start it again. E33 uses the default profile, in which 85% of seeds kill and restart a process within 3 s.
So no simulator that behaves as Linux does can pass that server, and the corrected check is right. A power loss clears TIME_WAIT, and closing with unread input leaves none.

In the simulator that server fails 12 of 12 seeds under `crash` alone, and none under `power_loss` alone. The test of a restart fails if TIME_WAIT is not inherited.
