# What a second system taught

`examples/raft` was written against the public API, and whatever it needed that was not about Raft
went into reprise.

| Awkward | Now |
|---|---|
| Five crates to depend on | `reprise-kit` |
| Checksums for messages, frames for streams, and torn records in a log | One frame for all three, in `reprise-wire`, which production code may link too |
| Timeouts and broken connections in every client | `Calls` |
| A model, a history, a final audit, and the wording of a violation | `registers::RegisterClients` |
| Four invariants of the form "all who answer this, answer alike" | `Agreement` |

**Hints were the wrong thing to ask of a newcomer.** At first a store announced where each operation
took effect, as chainkv does. The kit's own test, a correct store of one node that announced nothing,
then failed: after a pause had timed some requests out, the search gave up. More budget would only have
moved that limit. But these clients never write a value twice, and for such histories the order follows
from the replies (`registers/order.rs`). The kit now works it out, the checker verifies it like any
hint, and the announcement is gone.

**Two real bugs, both mine.** The first hunt failed 182 of 300 seeds: raft was told that a snapshot
was applied before it was told that it was synced. I held back the applied index, and the next hunt
failed 1 seed of 1,500: a node whose disk stalled just after a snapshot stood for election, and raft
looked for unapplied entries that the snapshot had replaced. So the first fix had treated a symptom.
A snapshot is now synced and reported within its handler.

**Campaigns.** Seeds 0 to 100,000 were checked with no mismatch and no violation, at 29 ms each.
Then seeds gained patterns of faults, and the kit its own ordering, so 100,000 more were checked, from
100,000 on: again none failed, at 24 ms each. Nothing was found in `raft` itself, unless those two panics
count.

Guided search ran 600 expeditions on the first of those builds and 400 on the second, 464,706 short runs
in all, with no failure.
On a farm of four sandboxed
workers, 1,000 clean seeds passed, and `read-without-quorum` failed 6 of 1,000, as it had locally.

**What did less well.** `reply-before-sync` is one mistake but gives four findings: two different panics
and two properties. A static counter planted in the tick was caught in 29 of 30 seeds, but named in only
21; the other eight became a second finding that names the handler.
