# Judging a node by comparison with the others

## The problem

The store's liveness logic had grown one case at a time, and failed in both directions.

- It dropped healthy nodes. A long lookup was taken for a stuck disk (157 chain changes with no fault), and when
  every checkpoint was slow, the first member to fill its memory was dropped (14 of 100 seeds of one story).
- It kept sick ones. A disk with syncs of under 2 s stayed, and set the pace of all writes.

Each rule compared a time with a constant, and a constant cannot tell one slow node from an overloaded cluster.

New checks came first. On the old logic, a member with 400 ms syncs stayed for all 12 s of its fault, with every
second below 80% of the offered load; a disk that slowed by steps kept a client waiting 5.9 s; and a plan with no
fault changed the chain 12 times. With the new logic those are 2 degraded seconds, 2.1 s, and none.

## The rule

A new chain helps only if it leaves the trouble behind. So a node is slow if one of its delays is over four times
the third best of the five, plus a floor, for two seconds. The same comparison serves for syncs, round trips and
checkpoint steps. Each node judges itself and says so in its heartbeats, so the hysteresis lives in one place.

| Choice | Alternatives, and why not |
|---|---|
| Sample once a tick, and require 2 s of slow samples | A median weighted by time spent syncing: by arithmetic, a few syncs from the tail of the distribution would fill half of its window. |
| Time round trips by echoing clocks in heartbeats | Pings would add about a quarter to an idle cluster's messages, and so to every seed's cost. |
| Take a node's second longest round trip | The longest blames everyone for one bad peer. The second shortest misses loss, which delays only the busy connections. The price is that two bad links hide each other. |
| Use the latest round trip, unsmoothed | A moving average would turn one pause of a second into four slow seconds. |
| Sync an empty batch to test an idle or doubtful disk | Timing lookups cannot separate much work from a stuck disk. The price is that a disk which is slow only to read went unnoticed, until `6c12ccd` compared the members' lookups for writes too. |
| Compare a checkpoint's stopped step with the others' longest | Comparing who is congested blames whoever is a little slower in a bulk load. |

These alternatives were rejected by reasoning, and were not built.

## Cold reads

The collapse had a second cause. A request of 512 cold keys took longer than its timeout, so its answer was always
wasted. The tail now cuts a request to the number of keys that it has lately looked up in an eighth of the
timeout, and the gateway asks again for the rest. A fixed cut would have multiplied round trips on quick disks.

Guided search found a third, which is still open. A gateway serves its queue in order, so with one lane, a backlog,
and writes that take over half of the timeout, each write sets out too late and none is confirmed. Sending the newest
first after a timeout was built and dropped: the plan still failed, and another overload lost a fifth of its goodput.

In the simulator, writes offered at about 2, 4 and 8 times what slow checkpoints allow succeeded at 295, 296 and 219 a
second, with no chain change.

## On real machines

One run at `381d040`, on five machines of 4 cores, at 60,000 operations a second on 12 million keys. With 20 ms of
delay and 5% loss on one node for a minute, the node stayed, and no second fell below 54,000; the p99 rose to 320 ms.
A disk held to 200 operations a second was at first barely slower than the limit, and was dropped after about 6 s.
Throughput was under 80% for 2 s, and the node rejoined 5 s after the limit was lifted.

## Wrong guesses

- A floor of eight keys a lookup seemed harmless. With 64 KiB values it was too many, and guided search found that
  within minutes (`cold-read-cut-too-little`, once in the zoo).
- The old code forgot a sync's time after 10 s, and probing seemed to make that needless. But when most disks had
  stalled, none stood out, none was probed, and every wait stayed long (`zoo/long-sync-is-never-forgotten`).
- Probation first counted slow and quick time alike, so a disk that was slow for 3 s in every 8 kept rejoining. The
  table test showed it. Slow time now counts double.
- A node had been dropped during a bulk load with 900 MiB of memory. The simulator shows a cause
  (`zoo/overload-drops-a-member`), but four loads on real machines did not make `355af21` drop a node, so it is not
  proved to be the cause. The new code kept its chain through 70 s of overload in 900 MiB.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md). [The race](one-race-for-health.md) has since replaced the table, and the rules of `blame.rs` and `gaps.rs`.

### Health (`protocol/health/`, `timeouts.rs`)

A new chain helps only if it can exclude the faulty node. So each node puts its delays in its
heartbeats, and compares its own with the *usual* one, the median of the five.

| A node declares itself slow when | For how long |
|---|---|
| Its log syncs take four times the usual, plus `slow_ms` | `stall_ms`, and at least 2 s. With fewer than eight such syncs and quick ones between, at least 4 s |
| Its round trips to two peers take four times the usual, plus twice `slow_ms` | The same |
| A slow link keeps it out of the largest set of nodes that has none. A link is slow if both ends find that it takes four times the slowest link of the best three nodes, plus four times `slow_ms` | The same |
| A link of its own is full, and it is outside the largest set of nodes whose links have all carried eight times as much as it does, its clients included, and at least 1.5 MB a second. That ends once its own carry three times as much | The same |
| Another of these rules has made it suspect, and its ticks are late by four times the usual, plus four times `slow_ms` | The same |
| In 7 s it has missed four times the usual number of heartbeats, plus three, from each of two peers | The same |
| Its lookups of the keys that entries need take four times the usual, plus 250 ms and twice `slow_ms` | The same |
| A single read of its disk takes four times the usual for each lookup under way, plus four times `slow_ms`, or more behind a long queue. All nodes time such reads while one has a lookup that is 250 ms old | The same |
| One step of a checkpoint keeps it from taking entries | `stall_ms`, and at least four times the usual longest step, or sixteen times if that is under 3 s |

The others drop a slow member if three voters remain that are not slow. It may rejoin after staying under
half of those limits for 2 s. That wait doubles, up to 16 s, each time that it is slow again within a minute.

A member is also dropped if it is silent for `silence_ms`, or has stopped hearing another member.
A chain that commits nothing for `stall_ms` is replaced, unless a member is merely busy applying
entries. When all nodes are equally slow, the chain stays, and the timeouts for
syncs and round trips grow with the usual delays. An idle node syncs an empty batch whenever a
judgement depends on its disk, for example while a lookup is taking long.

**A node that may be losing the messages leaves it to the others** (`health/blame.rs`), since a proposer becomes the head. These rules act only once a chain is in trouble or is changing.

- Heartbeats name the peers whose own heartbeats had a gap in the last 3 s. A node with two or more such links, in either direction, and more than three others have, does not propose or join, and declares itself slow.
- Heartbeats also say how far a member has logged, synced and committed. One that stands still while two heartbeats of its neighbour are ahead names that neighbour (`health/gaps.rs`), and both declare themselves slow.
  A proposer that gets no copy of the best log names its source likewise.
- The named node stays out until it answers an empty fetch, which is sent at each tick. That lapses if the receiver cannot catch up from the others either.

**A node that holds the others up pays for it** (`reconfiguration/patience.rs`). No chain serves during a change, so nobody waits much over half a second,
plus what the disks need, for a node that they can do without.

- A proposer that has not got its quorum, its log or any progress on its confirmations by then gives up. It declares itself slow, and does not propose for 2 s. Sending the same entries again is not progress.
- A proposer whose other nodes have confirmed, and are enough, starts again without the late ones.
- It puts those on probation, and also a member that it drops as silent or deaf: for 2 s, doubling up to 16 s. That binds only the proposer, which is the next head, and only that process of the node.
- A node that is slow or on probation is not taken back. It is left out of the quorum too, if the rest are a quorum with three nodes that are ready.
- A member that finds nothing wrong with its chain ignores a seal from outside it.

None of this affects safety. A proposal may be given up, and a seal or a report lost, at any time. A quorum is cut down only before it is frozen, and only to another quorum.

**While a node catches up, writes are slowed to half of the rate at which it copies,** so that it rejoins under any load. They are not slowed for a node that is
reported as slow, which rejoins once it is repaired. Nor are they for one that is far slower than the others: it copies under an eighth of what clients write, and its link is full or a chunk takes it over a second.
If a node logs one snapshot transfer after another, its source is short of room.

A node that is short of CPU is dropped too, and reports a slow link. A node that loses many packets is dropped, reports a slow link,
and rejoins about ten seconds after the losses end. If a link loses entries while heartbeats pass, both of its ends report a slow link, and the sound one soon rejoins.

### Full links (`links.rs`, `protocol/pace.rs`)

Load that fills a link must not pass for a failure, and must not be multiplied by repeats.

- Messages that carry no data, such as heartbeats, acknowledgements and seals, overtake those that do. They share one connection, so a link that delivers no data is still silent.
  While data fills a link, what its round trip has grown by is put down to queues: up to 250 ms in judging a node, and 500 ms in judging the link. A proposer allows for that time too.
- A long request or answer is not repeated while the host still holds it, or for as long again, up to a second. A member resends long entries only once its link is idle, and
  only those that the next member's heartbeat does not show.
- The head keeps no more bytes uncommitted than the chain committed in the last second, or 1 MiB, and a gateway likewise, or 512 KiB (`window.rs`). The rest waits where it can still be turned away.
- While a node catches up, the head keeps writes to half of its rate, though no write holds up the next for over 2 s. It does not slow them at all for a node that would be dropped again:
  one that copies under an eighth of their own rate, while its link is full or a chunk takes it over a second.
- One narrow node and an overloaded network both show as one full link. So once a link between members has been full for a second, at under 16 MiB a second, each node probes its links with padding (`health/capacity.rs`).
  A probe grows fourfold while it is answered within about 60 ms, up to twice what the full link carries in a second. It is repeated every 16 s, or every 2 s on a narrow link if others are wide.
- A network is *thin* if no link has lately carried 1.5 MB a second. Load there makes TCP lose packets and pause. While it lasts, a peer that another node still hears on time may be 2 s later than otherwise (4 s below 0.5 MB a second),
  and data that is crossing a link counts as progress.
- Where TCP would use BBR, links between nodes use Reno. BBR fills a short queue until so much is lost that sound nodes seem silent.
- A member passes nothing on until it has the whole message. So entries are merged into messages only up to 32 KiB, and clients' batches into entries up to 256 KiB.
