# STORE-11 and protocol-11: behind a small window, some clients got no write through

Found by the audit of 3b9bb35, in its check of the store.

## How it showed
With `window_entries = 1`, links of 55 ms and a timeout of 500 ms, clients that paused between tries failed for 40 s while others succeeded.

## Cause
A write had to find a free lane and then a free window, both within about 150 ms. Both queues served whoever had enough time left, and neither remembered who had failed.

## Fix
Connections whose commands time out take turns at a spare lane (`gateway/turns.rs`), so one of them always leaves at once. Its requests are marked urgent, as are those on a lane that holds it up after `UNKNOWN`;
without the latter, 1 of 25 real clients still got nothing through. The head serves urgent requests first, and then the lane that it served longest ago.
That alone left the audit's second plan failing under 4 of 48 lucks, because the window was seldom free at the right moment. So on a slow chain the head also keeps the window's last place for the next try of an urgent request that would be late, and lets only two others take it.
The window keeps its meaning, and the hold after `UNKNOWN` is unchanged: the spare lane is an ordinary lane to it.

## Test
The zoo's `saturated-window-leaves-a-client-out` and `window-is-never-free-in-time`, whose plans come from the audit's, and `everyone_gets_a_turn_behind_a_small_window` in `chainkv/sim/tests/checks/overload.rs`.

## Cost
A gateway may have one more request in flight on each path. A full window may stand idle for a timeout and 1.25 s while it waits for a client's next try. `Submit` has one more byte, within protocol 7.
A turn belongs to a connection, so a client that reconnects after each failure, or pauses for over five seconds, is still left to chance.

**The rest.** Two plans still failed under 1 or 2 lucks in 100: `slow-writes-miss-their-turn` and `many-clients-miss-their-turn`, now in `chainkv/sim/regressions`. A trace of the first showed two causes.
A write takes about 440 ms of its 500 there, and the gateway often gave up some 50 ms before the answer came, so most entries were wasted. And a connection that was held after `UNKNOWN` lost its turn to newer writes that waited for the same lane.
Now an urgent write is waited for 200 ms longer, which is within the half second that clients are told to allow, and the connection whose turn it is goes first on its lane.
Each plan then passed 2,000 lucks of 2,000, and the first had 40 writes acknowledged where it had 17. With 20 s allowed in place of 60 and 40, they fail under 10% and 0% of lucks, where they failed under 41% and 22%.
The tests are `turns_end_in_time_*` in `overload.rs` and `a_turn_is_not_lost_*` in `gateway/abandoned.rs`. The wait still grows with the number of clients, since the window passes two writes a second.

**Review.** 120 pipelining clients ran for 50 s on real processes, twice, with windows of one and two entries, a timeout of 500 ms, and nodes paused and killed. 2,251 writes got `UNKNOWN`.
No command took effect twice or out of its connection's order, every client got writes through, and no node grew beyond 65 MB. operator-13's script holds.
Three older patches of the zoo now remove the spare lane too, so they no longer guard their own fixes alone. `chainkv/fuzz/tests/schedules/backlogs.rs` and a test in `deadlines.rs` do.
A later review took the 200 ms away again: `turns_end_in_time_*` then fails, with 143 writes where it needs 225. The audit's scripts for STORE-11 and protocol-11 hold.
