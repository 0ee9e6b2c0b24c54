# Drained output, and how a connection ends

## Problem
A connection that waited for its client to read was looked at only on each tick, so a fast reader got 4 MB/s while others left replies unread (review-471).
And there were three ways to end a connection, of which the planned stop's could leave commands unanswered (review-490). A library then repeats the whole pipeline, with the writes that were answered.
Reading the code showed a third fault: a stop closed any connection whose input was used up, even between two packets of one pipeline.

## Design
**The host reports drained output, when asked.** A new variant of `Event` would have broken every exhaustive `match` in users' systems, and unasked events would have moved their saved plans. So it is
`Host::watch_unsent` and `Node::drained`. The gateway asks for any progress, which also tells a slow reader from a stuck one. Each connection owns 64 KiB, and borrows up to 16 MiB from the pool.
Those are the old two limits; the small one was slow only because of the polling.

**One ending,** with three steps: wind down, refuse, cut off. Refusing drops every command that has not begun, and keeps only their number. That deleted the split between kept and dropped input,
the stop's own release of clogged connections, and its limit of 50,000 failed batches. A client that holds too much memory is now refused, where it was cut off.

**A stop closes between pipelines.** The protocol does not mark them, so the node must infer their ends.

| Rule | Why not, or what it costs |
|---|---|
| Close once all input is answered (the old one) | Cuts a pipeline between packets. |
| Close after silence | A client that sends as soon as it is answered is never silent. |
| Refuse everything from the start | Errors in every rolling restart, where a resend was harmless. |
| Withhold the last byte of output | Stalls only one of a shared connection's callers. |
| Hold commands until the client is silent, then close once all input is answered | Built first. With real ioredis a stop took 8.4 s and ended in refusals: eight callers' transactions go one at a time, and each reply brings another. |
| **Hold commands until it is silent, note that place in the input, and close there** | A stopping node's own clients wait up to half a second. What follows that place is resent, but has not run. |

A connection with an open loop is never silent, so two short arrivals in a row count as a boundary too.

## Results
Six clients leave 300 replies of 60 KB unread. Real processes on a busy machine, with both versions running at once, twice each:

| | aa1cdfea | Now |
|---|---|---|
| 1,000 `GET` of 60 KB by a seventh | 20.8 s, 20.7 s | 0.60 s, 0.46 s |
| Unanswered at a stop, of a pipeline that ends in long writes | 33 | 0 |
| The same, ending in `PING` | 7,479 | 0 |

These were measured before the last row of the rules. Five tests in `hostile/stopping.rs` and `hostile/unread_replies.rs` fail on the old gateway.

A mistake: this reached main before a hunt had run. `MULTI` can now be refused like any command, which the simulated clients took for a reply to no command, in 40 runs of one hunt.
They now accept that, and demand that all later commands are refused too. A hunt of 408 core-seconds then found nothing.

## Limits
A client that pauses for 200 ms within a pipeline, exactly between two commands, or that writes one command at a time, looks like one between pipelines.
One that has not sent and read everything in 9.25 s is cut off, since a stop must end. Only an ID makes a retry safe in every case.
