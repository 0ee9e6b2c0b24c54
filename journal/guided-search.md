# Finding deep bugs

This is the first design. [Bugs of many steps](multi-step-bugs.md) carries on from it.

**Problem.** Seven planted bugs were unfound in 800 blind seeds. A seed costs about half a second,
most of it load, idle time and a second run, and has some forty faults in ten minutes.

**How designs were compared.** One build had 13 zoo bugs, each behind a switch, and later 18 more
mutants of the protocol written for the purpose, so that the search would not be fitted to seven.
A failure was put down to a bug by running its plan with each switch alone. Each expedition drew its
parameters at random, and each value was scored by its finds for its CPU time. Figures are
core-seconds a find, with the finds in brackets. Machines and their load differed between rounds, so
compare within a table only. Most counts are small.

## Snapshots or replay

A fork whose child dirties 300 pages cost 1.9 ms. A whole short run, boot and calm included, cost
4.5 ms. So a snapshot could save less than half, and would have needed room in the traps, the
watchdog and the farm's sandbox. Replay can also change what came *before* the moment, and that paid
(below). Forking was not built. Nor were code edges as a signal: they need a second, instrumented build.

## First design: novelty made it worse

Short runs of episodes like a seed's, branching after the rarest feature. About 135 core-seconds each:

| | Geometric mean, six commoner bugs | Finds of the seven |
|---|--:|--:|
| Blind, one run a seed | 40 | 1 |
| Short runs, no signal | 6.7 | 3 |
| Guided by probes | 17 | 0 |
| Guided by six signals | 18 | 1 |

The guess was that any novelty would help. Six signals gave 89,000 features in 2,000 runs, so everything was
new. And rare states are often dead ones: three disks wiped, or a first boot that never ends. Ignoring those until a client
has been answered later found the four hardest bugs 1.6 times as often (50 finds in 1,268 s, against 36 in 1,459).

## Patterns: the largest gain

Quorum bugs need one set of nodes to leave just as another returns, and stale-message bugs need a
restart inside a delay. With those as patterns and still no signal, `restarted-node-votes` fell from
88 (1) to 4.3 (361), and `recovery-with-four` from 88 (1) to 24 (86). More faults in a run was
better up to the most tried, 30 and later 40. Letting buggify sites fire always made no difference.

## What guidance adds

Three bugs were still never found without a signal. Finds by signal, in one round:

| Signals | CPU | Four bugs that need patterns | `torn-header-not-mended` | Four snapshot mutants | Easy bugs, relative rate |
|---|--:|--:|--:|--:|--:|
| None | 531 | 39 | 0 | 1 | 1.96 |
| Probes | 651 | 29 | 0 | 3 | 1.14 |
| Probes, sequences | 836 | 43 | 0 | 11 | 1.08 |
| Probes, disks | 1,078 | 42 | 9 | 16 | 0.91 |
| Probes, disks, sequences | 718 | 34 | 1 | 8 | 0.93 |
| Probes, disks, states | 1,102 | 43 | 4 | 7 | 0.90 |

So guidance *costs* up to half on bugs that one fresh run can reach, and wins where steps must be
stacked. Three runs in ten therefore stay fresh. `states` never showed a gain here. It has a tenth of
the branches, as a guess, for systems with few probes. Probe by node state, probe by cluster state
and pairs of states were no better than probes, and are gone. The disk signal was designed after
looking at why the torn header was missed, so that bug is no fair test of it; the snapshot mutants were written later.

| Also tried | Result |
|---|---|
| Adding faults before the moment as well as after | Rate 1.04 against 0.93; kept |
| Dropping faults from half of all children, not a tenth | 1.05 against 0.90; kept |
| Expeditions of 24 million events, not 4 | 1.10 against 0.84, and all 5 finds of `retry-in-new-session`; lengths are 2 to 80 million |
| Splicing two rare plans together | 0.78 against 1.23; dropped |
| Holding back the very kind of message that the moment handled | 0.86 against 1.04; dropped (in `36f0bdc`) |
| Mild loss and more load over the moment | 0.92 against 1.04; dropped (in `36f0bdc`) |
| Choosing the rarest of 4, 16 or 64 features | 0.94, 1.05, 0.90; 16 |
| Letting a slower plan replace a feature's quickest | No difference; kept, so that settings can change |

`retry-in-new-session` cost 250 (10) in one round, and 1,400 to 3,300 in later ones. Splicing and
certain buggify were on in half of that round, but its finds did not favour them. The cause is unknown.
`only-members-confirm` was never found.

## Better blind seeds

The two patterns that episodes do not form were added to reference seeds, and reordering may now take every message.

| Patterns a seed | CPU | `restarted-node-votes` | Easy bugs, relative rate |
|---|--:|--:|--:|
| 0 | 328 | 0 finds | 0.21 |
| 0 to 4 | 160 | 3 | 0.82 |
| 0 to 12 | 363 | 5 | 0.66 |

0 to 4 was chosen, as the least change to the seed. A larger run of this comparison was lost, to a
process that never returned in a harness with no watchdog. Weighting triggers towards rare
probes was not tried: a seed's plan cannot depend on earlier seeds.
