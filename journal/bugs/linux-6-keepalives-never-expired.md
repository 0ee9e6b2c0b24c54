# linux-6: keepalives never expired in a partition

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
With 2 s, 1 s and 3 probes, a connection outlived a partition of 100 s. Linux ends it after 5 s.

## Cause
A probe was sent only once the peer's socket had failed, and the interval and count were not passed on.

## Fix
A timer follows Linux's schedule (`sim/src/world/tcp/keepalive.rs`), `TCP_USER_TIMEOUT` included. It asks the link's faults what would become of a probe and its answer, so partitions in one direction, losses and clogs all count.

Two designs were passed over. Starting the timer when a fault begins needs a hook in every kind of fault. Sending each probe as a segment would draw from the link's luck, and shift every later delay.

## Test
`reprise/linux/tests/linux/keepalives.rs`.

## Cost, and what is left
One event for each idle period of a connection with keepalives. `Machine::set_keepalive` takes a `Keepalive`.
