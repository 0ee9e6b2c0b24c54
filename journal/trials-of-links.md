# Trials of links

## The problem
Three core-hours of hunting the clean store left eleven plans that nobody had traced, so the README's first command often exited with 1.
[The race](one-race-for-health.md) had the right rule, but it was fed poor evidence. The plans had five causes between them.

| Cause | Plans | Failed before, of 24 lucks | What fixed it, by itself |
|---|---|---|---|
| A link was timed by its latest heartbeat: two samples a second, of which the late ones were overtaken and dropped. | `node-loses-a-third-of-its-messages`, `node-delays-half-of-its-messages`, `link-delays-a-quarter-of-its-messages`, `link-delays-most-messages-one-way`, `cut-link-beside-a-slow-one` | 5, 8, 5, 7, 14 | Trials |
| A race began and ended with each late request, and a node with no time passed for quick. | `race-ends-between-slow-reads` | 6 | A race lasts two seconds after any late work. |
| Short cuts to blame bypassed the race's limits. | `busiest-slow-processor-seems-to-lose-heartbeats`, `overload-passes-for-a-lossy-link`, `thin-network-seems-stalled`, `slow-disks-become-quick` | 2, 2, 9, its own | The rule for overdue heartbeats is deleted. A congested chain has not stopped. Messages may wait behind another link's data. |
| Nobody probed a narrow link unless its backlog lasted. | `narrow-node-has-a-backlog-now-and-then`, `narrow-link-has-no-backlog`, `narrow-node-stays`, `narrow-outsider-sets-the-pace` | 4, 24, 3, 13 | Any backlog or queueing starts the probes while work is late, and a command's wait for a lane counts as lateness. |
| A chain change waited for the node that it was to leave out. | `slow-node-has-the-longest-log`, `wrong-end-of-a-narrow-link-leaves` | 3, 7 | A slow node's log and report are not waited for. |

Each is now in `chainkv/sim/regressions`, and passed under all 24 lucks. The plan of `narrow-node-stays` is now `narrow-node-is-dropped-late`.
That bug remains where the whole network is thin, since a link there counts as carrying at least 187 KB/s. Its declaration now excuses only that case.

Hunts that made only such plans, for about 0.7 core-hours, then found these:

| Plan | Failed before | Cause and fix |
|---|---|---|
| `outsider-is-far-from-the-tail` | 14 of 24 | One end of a slow link left, and the other stayed the tail. The head and the tail are now nodes with the fewest bad links. |
| `slow-processor-counts-time-slowly` | 1 of 16 | A tick counted for at most half a second, though each took longer. Ticks that are all late now count in full. |
| `slow-word-of-a-narrow-node` | 1 of 16 | A node found itself slow, and its heartbeat took 1.75 s to say so. Its peers now keep score too. |

Five nodes that all paused for 400 ms at a time changed the chain. The usual lateness of ticks now adds to every limit, as the usual cost of an event did, and pauses of up to 680 ms pass.

## The design
During a race each node pings the others eight times a second. A link's time is the mean over the last 1.25 s, in which a ping with no answer counts with its age.
That is what a round trip is expected to cost, whether the link is slow, erratic, lossy or cut, and it meets the same limit as before. A loss of about 12% reaches that limit.
The pings are those that already look for a stopped member, so there is no new message or timer.

| Option | Outcome |
|---|---|
| Stamp every message with its sender's clock | Not built. It would time just the messages that hurt, but not the links of a node that has been left out, and it changes the frame. |
| Count failed pings, beside the mean of the rest | Not built. It needs a second limit, and the mean already weighs a loss by the wait that it causes. |
| A window of two seconds | Not built. One break of half a second would then last as long as a verdict needs. |
| Send the counts of messages behind the data, so that a queue cannot pass for a loss | Not built. Acknowledgements overtake them, so there would be two kinds of count. |

## Wrong guesses
- *That pings can be counted like other messages.* They leave with the tick, so they overtook heartbeats, and hid a link that lost every `synced`.
- *That any link with a long round trip may be full.* A break of half a second then started probes of width, one of which was lost, and a sound node left. The link must carry something.
- *That any backlog may start those probes.* On links of 12 MB/s they took a second's bandwidth just when the head was measuring it. They start early only below 2 MB/s.
- *That a node outside the chain can always be compared by width.* Its own probes filled its links, which lowered its limit and let it back in. It is compared only while writes are slowed for it.
- *That pings are harmless on a slow network.* With hops of 240 ms, each late ping held up what followed, and an overloaded plan failed under 10 lucks of 96, not 1. At one ping for two round trips, it failed under none.

## Found on the way
- **A false alarm.** A load that keeps to one node died with that node in the twin, so a harmless fault was blamed for an overload (`load-dies-with-its-node`, 24 of 24 lucks). The twin now sends that load to a sound node.
- **A cluster that proposed for ever.** After more recoveries than a lineage has room for ancestors, nodes name different ones. The quorum rule asked whichever node came first: a peer when it judged by heartbeats, and the proposer when it judged by seals. It now asks all five.
- **A copy's first rate was too high,** by a half with chunks of 1 MB, since the chunk that began the period was counted in it.

## What is missed
- `protocol/health` has grown by about 200 lines, and the goal was 800. Each remaining special case has a test or a real bug that needs it.
- One cut link still stops service for 1.3 s. A link that is cut for half a second must change nothing, so pings could save 0.4 s at best, for one more rule.
- A failed `never_frozen` tail still costs 1.6 s. That is its lease, and the margin for a clock that freezes briefly.
- `lost-entries-on-slow-disks` stops writes for 4.5 s, against a limit of 4. Finding the link takes 1.2 s, and the rest is 17 syncs of 179 ms, since each entry begins a log file of its own.

## The head timed the wrong thing
The proof of `backlog-is-sent-too-late` failed on the clean store under 3 lucks of 256, and had done so under 1 of 96 before this work. Its hops take 240 ms, and its timeout is 2 s.
The head judged whether a write was in time by how long entries took to be acknowledged, which is eight hops. The answer leaves the tail, and takes five. So the head took every write for late, and logged one for each gateway at a time.

| Change | Lucks that fail, of 256 | When the last node's first write succeeded, under 12 lucks |
|---|---|---|
| None | 3 | 58 to 149 s |
| Send a held write only if it has time left (dropped) | 1 | 88 to 166 s |
| Subtract the acknowledgements' extra hops | 0 | 29 to 43 s |

One more change was dropped. Probing the likeliest narrow link last was meant to save half a second, but two stories of narrow links then failed, in one of which a node six times narrower was kept out. That margin is thin: a returning node's link is not full all the time, so its rate is underrated.

## On real processes
Five nodes shared an idle machine of 32 cores, with 60,000 operations a second, 40% of them transfers. Each figure is one run, alternated with 9fe8da5a, and every balance was right.
The gain is mostly that of [the pings](one-race-for-health.md), which 9fe8da5a lacks.

| Service stops, for the head, the middle and the tail | 9fe8da5a | Now |
|---|---|---|
| After a kill | 1.22, 1.27, 1.62 s | 0.195, 0.151, 0.142 s |
| After a pause | 1.34, 1.25, 1.61 s | 0.183, 0.157, 0.156 s |

Three minutes of overload on cold data, at 64,000 a second, brought no proposal. One node called its links slow once, perhaps while the data was being loaded.

**A node that paused for 80 ms in every 250 caused five proposals in 214 s, and the goal was none.** The first dropped the other end of one of its links, whose round trip read 79 ms against a limit of 75.
The likely cause is that the pauses have the period of the tick, so that every heartbeat on one link meets a pause. A link's time is the greater of its latest heartbeat and its trials' mean. Using only the mean, once there are enough trials, has not been tried.
