# Checking every operation of a load test

A five-minute run has 18 million operations, and the hottest key gets about one in twenty. When a tail
is replaced, thousands of them overlap on that key, and some writes stay in doubt for ever. Porcupine's
search is exponential in overlap, and its memory quadratic in length. The audit avoids this by letting
only nine operations overlap on a key, which a fixed offered rate cannot do.

| Option | Why, or why not |
|---|---|
| Check a sample of keys, or only cold ones | A stale read is likeliest on a hot key. |
| A checker of our own for registers | With unique values it is only a sort, but nothing independent would stand behind it. |
| Sort, then have Porcupine verify that order | Chosen. |

Only the last was built. No value is written twice, so each read names its write. Sorting values by
the sum of their first reply and their last request gives an order that fits, if any does. Each
operation is pinned to an instant within its own interval, and Porcupine takes the result in pieces.
A history of up to eight operations, which most keys have, goes to it unchanged.

A wrong sort can only raise a false alarm. What has to be trusted is the loop that checks each instant
against its interval; for hot keys Porcupine confirms an order and does not find one. A test compares
the two verdicts on 50,000 random histories, at least 5,000 of each verdict, and the audit forges
hot and cold keys of its own tape.

46 million operations took 4.8 s to judge on 8 cores, and 103 million 15 s on 4.

## The generator

Connections share one timetable, and whichever is free takes all that is due. That gave failover and
pipelining with blocking sockets and no code of their own, so the audit's client could be used as it
was. It offered 240,000 operations a second from 8 cores, which was the most that we asked for.

We first meant to stop each store's ladder of rates once p99 passed 50 ms. Straight after its preload
etcd showed 387 ms at 8,000 a second, and later 44 to 48, so that would have been unfair to it. The
comparison uses fixed rates.
