# A declared bug needs evidence of its cause

## The problem

Hunts [met two real bugs and passed](interrupted-steps.md#two-misses-are-found-and-listed-as-a-declared-bug), since `node-that-gets-no-long-messages` excused them.
It had seven symptoms and no probe, as had seven other declarations. So all that it asked of a failure was a symptom and a network fault.

Its note was wrong too. Of 1,500 plans that block long messages, the clean store failed 48. In 45 the chain never changed: the head got no long request, and stayed.
In two a member could send no long message, and writes stopped for 4.05 s. Nobody was "taken back again and again". The note of `throttled-disk-sets-the-pace` was as wrong.
Nothing had made anyone find the cause before declaring the bug.

## The options

| Option | Outcome |
|---|---|
| Fix the store | A head that gets no requests needs a new health rule. Not tried. |
| Bound the lapse by the declared plan's | The clean store stops writes for 8.5 s if all are long, and the two bugs for 5 to 14 s. The three degrees of lapse in the symptom remain the only bound. |
| Learn the probes from the plan's variations | [Tried before](declaring-the-stores-bugs.md#the-options): on the hunted build it learns the second bug's. |
| **A declared violation must name a probe, which its plan reaches with its faults and not without** | Chosen. It costs one more run for each declaration. |

A crash needs no probe, since its symptom is its place. Nor do executables, which may be someone else's: their user could otherwise only ignore the whole symptom.
`zoo --check` now fails for a bug whose own plan a declaration would excuse.

## The store's probes

Most causes are a rule that does not fire, so six probes in `health/blind_spots.rs` say why a chain stood. They were fitted to about 180 failures of the clean store, from hunts for one kind of fault and from variations of the declared plans.

| Form | What became of it |
|---|---|
| A node's sync is four times the usual | Runs with no fault reach it. It must last for 2 s. |
| Requests are repeated for 2 s | It missed 10 of 56 failures of erratic links, which only delay. |
| Replies take 250 ms, for 2 s | It missed 7 of 57. |
| Replies take 100 ms, for 2 s, under one chain | It missed 2 of 57. A break may now last 1.5 s and not 1. |
| A chain on a thin network commits nothing | It missed all 12. The chain commits, and it is a silent peer that is excused. |

Fitting them showed causes that other declarations had been hiding: a narrow link with a short queue never seems full (13 of 39), a mute sender is blamed late, and writes are slowed for a copier on a thin network.
The first two are now declared. The third was seen once and is not, since that would excuse `load-hides-a-slow-link`.

## Results

Each bug's own plan was run under 8 or 16 lucks. The first probes were not enough for four. All changes were made with these bugs in view.

| Bug | With the first probes | Now |
|---|---|---|
| `all-wait-for-a-node-that-cannot-copy` | 11 of 14 failures are reported, and a hunt of `one_failure` for 40 core-seconds fails | Not run again |
| `node-that-sends-no-entries-is-kept` | 0 of 16, though a hunt failed | 8 of 8, and a hunt fails. The head's probe asks that no member doubts the chain. |
| `proposer-that-cannot-copy-keeps-proposing` | 4 of 4 | Not run again |
| `lossy-node-pays-nothing` | 0 of 16 | 9 of those 16, since a long stop is no longer declared for erratic links. None of the clean store's 57 was one. |
| `load-hides-a-slow-link` | 0 of 4 | 4 of 4. A thin network must excuse a round trip for 2 s. |
| `slow-link-stays-in-chain` | 0 of 8 | **Still 0 with that plan,** whose delay is erratic: see below. The zoo's plan now has a steady delay, and 32 of 32 are reported. |

Nine more had no failure excused: `starved-node-leaves-late`, `tail-slow-only-for-reads-stays`, `reads-within-a-tick-are-never-doubted`, `one-slow-link-sets-the-pace`, `stuck-proposer-holds-off-its-rivals`,
`rebuild-floods-its-link`, `full-links-change-the-chain`, `returning-node-stays-out` and `long-lookup-taken-for-stall`. The rest were not built, since their plans lack the faults that declared symptoms name.

The price is that the clean store's other causes are now reported. In 7,991 fresh runs of `one_failure`, on the build with `load-hides-a-slow-link`, 34 failed, and one finding was not excused: service was back late after a slow processor.

## What no tool can tell

A second bug is still excused in a run that has the declared symptom, needs the declared kind of fault, and reaches the declared cause. It is reported in any other run, so a hunt passes only if *all* its failures are such.
Take a rule that overlooks mild trouble, and an edit that makes it overlook more. Whether the new failures are "the same bug" depends only on what the declaration's author meant.
The same build with the same declaration could come from an author who knew of them, and no run differs. So they must say more, with a narrower probe, or give a second build, as [`hunt --base`](gate.md) has.
