# A node that loses packets, and three rules that did not help

**Problem.** In the audit of 71bb675, the tail lost 30% of its packets in both directions, and writes stopped for 4.7 s. One failure should
stop them for at most 4 s. The same episode had passed on 7087121, so I first suspected the new ordering of heartbeats. The logs showed
something older. The lossy node found a peer silent and proposed a chain, with itself as head. That broke up a proposal of the four sound
nodes, which then waited for the lossy node's proposal to time out.

Simulation had not shown this, because its limit of 4 s does not cover a node that loses messages. Over TCP such a node also behaves differently: each of its connections
stalls by itself for 0.2 to 3 s, and then delivers everything.

**Method.** Five real processes ran under load in network namespaces, and the tail lost 30% of its packets for 12 s, again and again. Each pair of
rows below ran at the same time on one machine. In the first two pairs the changed store shared its cores with a hunt, and in the second the whole machine was overloaded.

| Store | Episodes | Stops over 4 s | Longest |
|---|--:|--:|--:|
| 71bb675 | 80 | 0 | 3.9 s |
| A member ignores a seal from outside its chain while the chain is healthy, as Raft's leader stickiness does (8e8ad2c) | 80 | 3 | 4.4 s |
| 71bb675 | 160 | 2 | 9.2 s |
| A node that alone finds a peer silent leaves proposing to the others for 1.5 s (d56b47c) | 160 | 6 | 5.7 s |
| 71bb675 | 160 | 3 | 4.7 s |
| Both, and a proposer starts again when it loses a node that has yet to confirm (738850a) | 160 | 3 | 4.9 s |

**Choice.** None of them was kept. With each rule in place, the worst episodes that I read mostly had other sequences:
the lossy node proposes because a peer no longer hears *it*, or it answers one proposal in time and is picked again. No answer was wrong in any episode.
In the overloaded run of d56b47c, one reply also came 0.1 s after its limit.

**Wrong guess.** I took the one log that I had for the cause. A rate of about one episode in 80 has many causes, and I should have measured it before writing a rule.

**What to try next.** The store already keeps a slow node out, on probation, and a slow node does not propose. But it judges a link by the latest round
trip, which is short between stalls. Counting late heartbeats as slowness would put a lossy node under the same rule. The simulator's check of a single
failure should first be extended to such a node, so that the bug has a plan.

That was done later, [with the other waits bounded too](bugs/store-4-lossy-node.md).
