# A very fast clock passes for a slow link

Found by the outside check of the store's promises, on real processes. It is open, and 9fe8da5a has it too.

## How it showed
In a run with replaced machines, no chain of five formed for 45 s. Four served, and the fifth had caught up, but said `slow: link`, with a round trip of 74 ms on loopback.
The first guesses were the replacements and an overloaded machine. Both were wrong: the check had made that node's clocks run 20% fast.

With no other fault than one restart, a node at 20% was out for the last 39 s of a minute, and for the last 54 s at 9fe8da5a. At 10%, 5% and 0% it stayed in, on both.

## Cause
A heartbeat echoes the receiver's clock, plus the time for which the sender has held that reading, which is up to 500 ms. The two clocks measure that time differently, so a fifth of it looks like a round trip.
A node is slow at 50 ms over the usual, and must then get down to half of that limit.

## Why it is open
It costs a replica, but no data and no service. The simulator's clocks drift by at most 1%, so no hunt would test a fix.
The rule for single links is immune, since it takes the shorter of both ends' measurements. This rule could do the same, but might then drop a really slow node a heartbeat later. That was not tried.

## Test
`a_clock_that_runs_a_fifth_fast_is_no_slow_link` is expected to fail.
