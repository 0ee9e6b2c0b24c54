# review-73: under load, a node that copied slowly stayed out

Found by a review of the fixes that followed the audit.

## How it showed

A returning node never caught up if it copied under 1 MiB a second, or if its link carried under a fifth of the writes. That was the rest of [STORE-10](store-10-returning-node-stays-out.md).

## Cause

The head would not slow writes below 512 KiB a second, however slow the whole cluster was.
And over a narrow link a node called itself caught up on an answer that was seconds old. It then took too long to confirm, was left out, and fell behind again.

## Fix

The documents make two promises: a returning node "copies the data and joins", and a node whose "disk or link is far slower than the others'" is dropped "and rejoins when it recovers".
So the only node that gets no help is now one that is far slower, by the factor for which [a member is dropped](review-links-71-narrow-node-stays.md): it copies under an eighth of what clients write,
while its link is full or a chunk takes it over a second. There is no absolute floor. Instead no write holds up the next for over 2 s.
An answer that took over 250 ms on a full link no longer counts as catching up.

## Test

`narrow_links::a_sound_node_gains_however_slowly_it_copies` and `a_node_comes_back_under_load_unless_it_would_be_dropped_as_narrow`, in `chainkv/fuzz/tests/schedules`.
`a_slow_rebuild_does_not_swell_the_sender` in `chainkv/sim` needs a rebuild that outlasts twenty checkpoints, and now saw 14. It hides the copy rate from the head, so that its writes run freely as before.

## Cost

While a node catches up, writes can fall to a sixteenth, and further if `chunk_bytes` is small. One write goes every 2 s however slowly the node copies, so it does not gain if each takes it longer than that.

**Review.** The audit's scripts for STORE-9 and protocol-7 hold. By reading, a light load is slowed too: a node that copies at half of its rate holds it to a quarter until the copy ends.
