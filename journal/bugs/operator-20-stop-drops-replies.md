# operator-20 and STORE-12: a planned stop dropped replies

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

A client that read 13 MB of replies at 4 MB/s got 104 of 201, although every command was executed, and the node exited with 0.

## Cause

The stop ended once the gateway had handed its replies to the host, which had not yet sent them. A connection was also closed while its commands
waited behind unread replies.

## Fix

A connection stays open until it has no command left. The stop then waits for `Host::is_delivering` to turn false, up to its deadline.

## Test

`stopping::a_planned_stop_waits_for_a_slow_reader`.

## Cost

A slow client can make a stop take its full 10 s. One that needs longer still loses replies.

**Review.** The wait also covered connections that had been turned away with no reply, so strangers who kept connecting stretched a stop to 9.5 s, and once to 10.8 s on an overloaded machine.
It now covers only those that were sent something. `stopping::a_planned_stop_does_not_wait_for_connections_that_are_owed_nothing` failed before.
The slow reader's test failed once on an overloaded machine, with 56 of 200 values. Its reads followed a write, so all shared one request timeout and went through the log eight at a time.
The log shows seven such entries and no cut-off, so the rest had timed out. The test now sends the same reads in batches of eight. That also makes its last commands wait behind unread replies, which one batch never did.
