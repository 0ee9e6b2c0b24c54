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

A crash needs no probe, since its symptom is its place. Nor does a system that has none, such as someone else's executable: its user could otherwise only ignore the whole symptom.
`zoo --check` now fails for a bug whose own plan a declaration would excuse.

## The store's probes

Most causes are a rule that does not fire, so five probes in `health/blind_spots.rs` say why a chain stood. They were fitted to about 180 failures of the clean store, from hunts for one kind of fault and from variations of the declared plans.

| Form | What became of it |
|---|---|
| A node's sync is four times the usual | Runs with no fault reach it. It must last for 2 s. |
| Requests are repeated for 2 s | It missed 10 of 56 failures of erratic links, which only delay. |
| Replies take 250 ms, for 2 s | It missed 7 of 57. |
| Replies take 100 ms, for 2 s, under one chain | It missed 2 of 57. A break may now last 1.5 s and not 1. |
| A chain on a thin network commits nothing | It missed all 12. The chain commits, and it is a silent peer that is excused. |

Fitting them showed causes that other declarations had been hiding: a narrow link with a short queue never seems full (13 of 39), a mute sender is blamed late, and writes are slowed for a copier on a thin network.
Each is now declared with its own probe.

## Results

RESULTS

## What no tool can tell

A second bug is still excused in a run that has the declared symptom, needs the declared kind of fault, and reaches the declared cause. It is reported in any other run, so a hunt passes only if *all* its failures are such.
Take a rule that overlooks mild trouble, and an edit that makes it overlook more. Whether the new failures are "the same bug" depends only on what the declaration's author meant.
The same build with the same declaration could come from an author who knew of them, and no run differs. So they must say more, with a narrower probe, or give a second build, as [`hunt --base`](gate.md) has.
