# protocol-2 and STORE-1: a tail that was frozen with its clocks served stale reads

Found by the audit of 3b9bb35, in its review of the protocol.

## How it showed

The tail was stopped, and its clocks hid the pause, as in a frozen virtual machine. The others formed a chain and acknowledged a new value.
The thawed tail answered `GET` with the old one for up to a second, under `AUTO` and `LEASE`.

## Cause

Those reads rested on the tail's own two clocks. No test on one machine can see such a freeze. The simulator never stopped both clocks, and the documents made an exception.

## Fix

Every read waits for a round of renewals that began after it arrived. `LEASE` needs the lease as well, when the read arrives and from that round.
Purely local reads remain for a node whose file says `never_frozen = true`.

A round still needs every member. Ending it at the second answer would spare reads a slow member, but needs a second kind of round beside the lease's, and a longer argument.

The simulator has a new fault, `freeze`. It gives each boot `never_frozen` with a chance of `never_frozen_percent`, and only suspends such a process.
The reference profile keeps that chance high, so that lease bugs stay easy to find; a plan that does not name it gets the store's default.

## Test

`stories::a_tail_that_was_frozen_with_all_its_clocks_serves_nothing_stale` and `stories::a_lease_read_is_refused_if_its_round_shows_skew` in `chainkv/sim`,
and `zoo/frozen-tail-trusts-its-lease`.

## Cost

A read takes one or two round trips from the tail to its slowest member, shared by all reads that wait. When a member fails, reads stop at once and not up to a second later.
`AUTO` reads count as `clock_free_read` in the metrics. No format changed.

**Review.** A review ran 900 random schedules with pauses, partitions and spares while every machine took reads, and reran the audit's scripts. No read was stale.
