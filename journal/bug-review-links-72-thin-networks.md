# review-72: load still changes the chain on the narrowest networks (partly fixed)

## How it showed

With no fault, twenty clients wrote 65 kB at a time over 5 Mbit/s. In three runs of 20 s the chain changed 3 to 5 times, and writes got a quarter of the links.

## Cause

A heartbeat waited behind one slice of 32 KiB, and as much again in the kernel. Four gateways share the head's link, so that took 0.4 s, before any loss.

## Fix

The kernel holds 4 KiB, and each flush begins with a slice of that size. Slices double while the kernel takes them. In two runs the chain then stayed, and writes got four fifths of the links.

**Still open:** the chain changed in one run of two at 2 Mbit/s, and in one of two with writes of 1 MB at 10 Mbit/s. It broke up at 1 Mbit/s.
A sound node is not heard for over a second, probably while TCP recovers from the losses that the load causes. Heartbeats on a connection of their own would hide a dead data link, so that was not tried.

## Test

`the_kernel_holds_little_ahead_of_an_expedited_message` in `reprise/host`. `tests/audit/run review-72` is expected to fail.

## Cost

Three more system calls for each flush of a long backlog. Over links of 20 and 50 ms, writes were about a tenth to a fifth slower, in one run each on an overloaded machine.
