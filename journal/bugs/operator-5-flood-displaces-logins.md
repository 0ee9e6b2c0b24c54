# operator-5, the rest: a flood displaced clients before they had logged in

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

Under a limit of 300 open files, 300 silent connections that were reopened as soon as they were closed made 8 of 40 logins fail.

## Cause

Each newcomer displaced the oldest connection that had not logged in. With 114 places, the flood could replace them all during one TLS handshake.

## Fix

The connection that makes way is the oldest of the commoner kind: silent, or talking (`gateway/anonymous.rs`). So a silent flood never displaces a client that has begun its handshake.
Each connection is also safe for 100 ms, or for 500 ms once it has sent something. Newcomers wait in the kernel's queue meanwhile, where they use no descriptor.

## Test

`strangers::a_client_that_is_slow_to_log_in_outlasts_a_flood_of_silent_connections`. In the case above, 40 of 40 logins now succeed. So they do with 900 connections, and with 300 that each send a byte.

## Cost

In a flood, a login waits its turn: the slowest took 0.35 s, 0.84 s and 1.0 s in those three cases. A flood of talking connections can still displace a client whose login takes over 500 ms.

**Review.** With 1,500 and 4,000 connections that each sent one byte, and no low limit on open files, 20 of 20 logins succeeded.
