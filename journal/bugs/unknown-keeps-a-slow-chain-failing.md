# After `UNKNOWN`, a slow chain never served writes again

Found by the zoo's check.

## How it showed

The plan of `zoo/head-logs-requests-too-late` failed on the clean store, under 16 lucks of 16. Forty seconds after an overload had
ended, writes still failed through every node. [The fix for operator-13](operator-13-order-after-unknown.md) had brought that in; no release had it.

## Cause

There were two.

- A gateway sent empty requests for every open connection that had got `UNKNOWN`, even an idle one, and again whenever they timed out. So the load outlasted the clients.
- A connection's next write waited for such a request. Where a write takes over half of the timeout, it then set out too late, got `UNKNOWN`, and held up the next in turn.
  With only the first cause removed, 12 lucks of 96 still failed.

## Fix

A gateway sends a request only for a connection that has a command waiting. If that is a write, it is itself sent on the abandoned write's lane, which keeps the two in order.

## Test

`an_idle_connection_costs_no_entry` and `a_held_write_waits_for_no_other_request` in `chainkv/fuzz/tests/schedules/after_unknown.rs`.
The plan now passes under 128 lucks of 128, and `zoo/unknown-keeps-a-slow-chain-failing` brings the bug back.

## Cost

A connection's first read after `UNKNOWN` waits for one write, even if the connection has been idle since. No format changed.
