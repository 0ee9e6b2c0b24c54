# Dividing a cluster

**Problem.** Guided search [missed `only-members-confirm`](multi-step-bugs.md#why-only-members-confirm-was-still-missed)
in 10.6 core-hours, and gained nothing by guidance on the other quorum bugs.

**Why.** Temporary counters showed that it reached a stale proposer often enough, and could do nothing with one.

- *It could not make the next step.* The bug needs a majority that knows nothing of a newer chain. Relays mostly sent
  nodes away one by one, and paused them without cutting them off, so the first heartbeat in the inbox gave the news away.
- *It could not see that step.* To a standing, one stale node is much like three, and it is one among 7,300.
- *It never went where the trouble starts.* That is in an ordinary chain change, when one node has reported and the
  others have not. Nothing about it is rare.

The earlier guess, that the cure was one archive for all cores, was wrong, or at least not needed. It was not built.
**All that follows was designed with this bug in view**, though none of it names anything of chainkv's.

## What was built

| | |
|---|---|
| Schisms | Cut a minority off, perhaps freezing one of it. Later, some of the rest lose their memory or their disks and cross over, with no gap between the cuts. They replace relays, which are at `09f838f`. |
| Echoes | The second or a later node to hit a probe is a feature. These are chosen evenly, not by rarity, and mostly get a schism. |
| Ignorance | Follow messages' causes, to know who could have heard that a node took a role. A probe on a node that has not is a feature, by how many share its ignorance. |
| Nudges | A branch that only changes the luck, or one late fault, a little before the moment. |

One broad expedition of 120 s each, with only that bug. Counts are of runs.

| | Runs | A stale proposer has four reports | It picks a chain | That leaves a reporter out |
|---|--:|--:|--:|--:|
| Schisms | 12,100 | 45 | 1 | 0 |
| And echoes | 14,000 | 81 | 22 | 2 |
| And ignorance, with nudges | 15,000 | 226 | 240 | 38 |
| And messages handled in ignorance as features too | 15,100 | 168 | 22 | 2 |

One expedition apiece is thin, but the last was dropped on it. Choosing the rarest of 64 ignorances, not of 16, gave
39 runs in which three usable stale nodes reported, and the first find, in 203 s; 16 gave none in 300 s.

## Whether it wins elsewhere

One build of `09f838f` had 16 zoo bugs behind switches, [as before](multi-step-bugs.md); that harness was not kept. There were 96
expeditions of 190 s, half of them pointed, on a quiet machine. Figures are core-seconds a find, with the finds in brackets.

| | Old, 36 | Light, 24 | Heavy, 36 |
|---|--:|--:|--:|
| Schisms among patterns, and among branches | | 12%, 8% | 25%, 15% |
| Weights of ignorance and echoes, where probes have 4 | | 3, 2 | 6, 3 |
| `only-members-confirm` | > 6,800 (0) | 2,100 (2) | 1,700 (4) |
| `recovery-with-four` | 35 (36) | 2 (24) | 1 (36) |
| `lease-wait-by-applied-chain` | 46 (36) | 19 (24) | 9 (36) |
| `copying-clears-blank` | 150 (26) | 71 (22) | 53 (35) |
| `boot-keeps-longer-stale-log` | > 6,800 (0) | 1,400 (3) | 900 (7) |
| `loan-outlives-install` | 270 (20) | 550 (7) | 250 (19) |
| `retry-in-new-session` | 600 (10) | 480 (8) | 870 (7) |
| `torn-header-not-mended` | 180 (24) | 410 (9) | 260 (18) |
| `loan-resumes-after-gap` | 300 (18) | 1,000 (4) | 710 (9) |
| `session-named-by-boot` | 180 (25) | 300 (11) | 530 (11) |
| Geometric mean of all 16, a bug never found counting as half a find | 231 | 143 | 133 |

It wins overall, and by far on quorums. **Bugs of disks and sessions cost up to three times as much**, since they lose branches.
So what was kept is lighter on branches: schisms are 15% of a fresh run's patterns, but 5% of a branch's and 5% of branches, and the weights are 4 and 2.
In 12 expeditions of 170 s on a faster machine, the last three bugs then cost 190 (7), 330 (5) and 180 (8), where five
of the old search's, of 280 s, had given 150 (5), 250 (4) and 130 (5). Those 12 missed `only-members-confirm`.

| Also tried | Geometric mean, with : without | |
|---|--:|---|
| Nudging three branches in ten, whatever the signal | 166 : 182 | within the noise; kept at two in ten |
| More branches for a feature whose branch found something new | 195 : 159 | dropped |
| No standings, now that there is ignorance | 146 : 138 | they stay: the stale log had 1 find against 5 |
| One run in ten fresh, not three, after the first 2,000 | 93 : 107 | within the noise; dropped |

On [`raft`](../examples/raft), every mistake takes a fraction of a second either way. Runs to find each, as the mean of 40 hunts:

| | Old | New |
|---|--:|--:|
| `read-without-quorum` | 99 | 39 |
| `vote-not-saved` | 24 | 26 |
| `rename-not-synced` | 8 | 8 |
| `reply-before-sync` | 4 | 11 |

The comparison also met a real bug: a snapshot that was sent too slowly for a node ever to rejoin ([more](bugs/early-bugs.md)).

## What the final trials showed

The comparison was made before the store's disk work moved into errands, and [the trials](../docs/guided-search.md#what-it-gains) after.
They found `only-members-confirm` in four of five. But `torn-header-not-mended` was found once in 4,900 core-seconds, and
the stale log never in 5,000. For the first, the new search was not to blame: the old one, on the same store, found it once in 1,570.
A run lists each feature once, so `disks` pointed at the first errand after a boot, and not at the checkpoint. With errands
told apart (`aae193c`), ten trials found it nine times, at 280 a find. No test noticed that a signal had gone blind; only measuring did.
The stale log was not tried again.
