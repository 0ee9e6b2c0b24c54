# An answer to an earlier process let a write that got `UNKNOWN` overtake the next

Found by a default hunt that was looking for another bug, after 326 core-seconds.

## How it showed
A connection's `SET` got `UNKNOWN`, and its next was acknowledged. Another client then read the old value of the first key, and later the new one. That is [operator-13](operator-13-order-after-unknown.md) by another route.

## Cause
A connection is held until a request on the abandoned write's lane, with no lower a number, is answered. The session was not compared. Each process numbers its requests from one,
so a late answer to an earlier process of the node ended the hold.

## Fix
Only an answer in the gateway's present session ends a hold.

## Test
The zoo's `old-answer-ends-a-hold`, whose plan is also among `chainkv/sim/regressions`.

## Cost
None.
