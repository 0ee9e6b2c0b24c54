# STORE-3: one node that could not copy the log stopped all writes

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

One member received no long packets, or only 1 Mbit/s. It found its predecessor silent, sealed the others, could not fetch the log, gave up after 2 s, and proposed again.
No chain served until the fault ended. In simulation the same node also stopped writes as a mere member: each of its requests for the log counted as progress, so the proposer waited for ever.

## Cause

No chain serves during a change, yet the others waited without bound for one node that they could do without, and failing cost that node nothing. [STORE-4](store-4-lossy-node.md) has the same cause.

## Fix

`reconfiguration/patience.rs` bounds both waits to about half a second, plus what the disks need, whenever enough other nodes are fit.
A late proposer gives up, says at once that it is slow, and rests. A late member is put on probation, and the proposer starts again without it.
A node on probation is left out of the quorum too, since all of a quorum must confirm. With no three other fit voters, the old timeouts apply.

## Test

`lossy::*` in `chainkv/sim`, and `zoo/all-wait-for-a-node-that-cannot-copy` and `zoo/proposer-that-cannot-copy-keeps-proposing`.
`availability` now holds a node that gets no entries to its limit of 4 s. Before the fix, the two plans failed under 21 and 16 of 24 lucks.

## Cost

A sound node that is slow to answer one proposal may be left out for 2 s, which shortens the chain and costs one more change.

**Review.** A review checked that a quorum is only ever cut down to a quorum, and ran 2,200 random schedules of ordinary failures, after each of which all five had to rejoin. Those found nothing.
It then turned the fault round. Real nodes that could *send* no long packet met the limits in 3 of 3 episodes. But if only a node's entries were lost, and its heartbeats to the same peers arrived,
writes stopped until the fault ended (48 of 60 scripted runs had a stop of over 4 s). That was [review-30](review-30-node-that-can-send-no-entries.md), which has since been fixed.
