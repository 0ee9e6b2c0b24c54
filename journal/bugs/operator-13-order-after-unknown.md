# operator-13: a write that got `UNKNOWN` overwrote the connection's next one

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

The pipeline `SET key 1`, `PING`, `SET key 2` got `UNKNOWN`, `PONG`, `OK`, and the key ended as 1.

## Cause

Only a later request on the same lane voids an abandoned one. The connection's next batch took any free lane, or went to the tail.
The simulator's check let a write of unknown outcome take effect at any time, as the documents did.

## Fix

The gateway holds that connection's reads and writes until a request on the abandoned write's lane, no older than it, has been answered, or the session is gone.
A held write goes on that lane itself; for a held read it sends an empty request ([at first it did so for all](unknown-keeps-a-slow-chain-failing.md)). Held commands get `UNAVAILABLE` at their deadlines.

`History::give_up` tells the linearizability checker that such a write keeps its place in its stream. That rests only on what clients see.

## Test

`order::*` in `chainkv/sim` and `zoo/abandoned-write-lands-late` delay requests past their timeout, so they do not depend on a queue at the head.
`chainkv/fuzz/tests/schedules/after_unknown.rs` holds a read, lets the empty request time out, and sees the hold end with no client writing.
`given_up::*` in `reprise/sim` tests the checker.

## Cost

After `UNKNOWN`, that connection can read again only once a write can commit. A read that is held costs an empty log entry. No format changed.

**Review.** A review traced each way in which a hold can end, with lost sessions, long replies and planned stops, and reran the audit's script. It found no way for a command to overtake.
