# linux-13: sockets ignored the address that was asked for

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
Peers had the wrong address, a datagram went to the socket on another address, a server on 127.0.0.1 completed other machines' handshakes, and a closed UDP port never refused them.

## Cause
Each path matched sockets in its own way, mostly by port.

## Fix
One function finds a route, and one says whether a socket is at an address. TCP, UDP and `bind` all use them. A listener that only its own machine can reach is marked so in the simulator.
A datagram with no receiver is answered by a message that stands for ICMP. A bound socket keeps its port while it is connected.

## Test
`reprise/linux/tests/linux/random_calls.rs`, and `a_port_that_is_open_only_on_loopback_refuses_other_machines` in `machines.rs` there.

## Cost, and what is left
A machine whose program is down sends no ICMP, since the emulated kernel lives in that program's node. A real network may drop those messages too.
