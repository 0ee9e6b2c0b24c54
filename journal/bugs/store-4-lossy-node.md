# STORE-4 and protocol-8: a node that lost packets stopped writes for over 4 s

Found by the audit of 3b9bb35, in its check of the store.

## How it showed

With 30 to 60% of one node's packets lost, writes stopped for up to 6.6 s. In simulation the chain changed 131 times in 300 s.

## Cause

As in [STORE-3](store-3-node-that-cannot-copy.md), failing cost the node nothing. It was waited for in full, taken back a second after it was dropped, and often became the head.
Its round trips were short between the losses, so it never found itself slow.

## Fix

Besides the bounds of STORE-3:

- A node counts the heartbeats that it misses, and declares a slow link if it misses far more than most, from two peers. It stays out while that lasts.
- A proposer puts a member that it drops as silent or deaf on probation, which doubles. That covers a node whose losses are all on the way out.
- A member of a sound chain ignores a seal from outside it.
- The lease wait ends as soon as the old tail's word comes, so one lost seal does not cost all of it.

With the bounds and the probation alone, the chain still changed 82 times in 300 s, because each new head had nobody on probation. With the count of heartbeats it changed about 7 times.

## Test

`lossy::*` in `chainkv/sim`, and `zoo/lossy-node-pays-nothing`. `availability` no longer excuses a lossy node. Before the fix, that plan failed under 12 of 24 lucks.

## Cost

A node rejoins about ten seconds after its losses end. A member that was dropped as silent and has not restarted stays out for 2 s, or up to 16 s if that keeps happening.
Heartbeats have one more field, in protocol 7. Losses are random, so the limit of 4 s is not certain: the node can still win a proposal or two before it has counted enough.

**Review.** A review ran 240 scripted minutes in which one node lost 20 to 80% of its messages, in either direction or both, a quarter of them with another node dead. A client waited over 4 s twice: 4.2 and 4.5 s, both at 60%.

**The rest.** In 2,400 such minutes at 45 to 75%, 9 had a stop of over 4 s, and the longest was 6.0 s. In those that were read, the lossy node had proposed before it had counted enough losses, and blamed one peer after another.
Heartbeats now name the peers that were missed in the last 3 s. A node with more such links than most does not propose or join, and declares a slow link as soon as its chain is in trouble (`health/blame.rs`).
The same 2,400 minutes then had no stop of over 2.95 s. The test is `lossy::*` in `chainkv/fuzz/tests/schedules`. The cost is one more byte in a heartbeat, and 2 s out of the chain for a node that was paused just before another failed.
At first, stepping aside doubled the probation with each spell of losses, and the audit's script ran out of time. It no longer does.

**Review.** Under long writes on real processes, the head and the tail lost 40% of their packets on the way out, and the head on the way in. Writes stopped for at most 0.7 s.
