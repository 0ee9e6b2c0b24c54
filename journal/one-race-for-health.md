# One race for health

## The problem
The store found a dead member by 1.25 s of missed heartbeats, and then waited for a lease that protected nothing unless the tail was `never_frozen`. So each failure stopped service for 1.0 to 1.6 s.

It found a slow member by [a rule for each case](judging-health.md), most of which timed clients' work. That work is unevenly shared, so each rule needed an excuse for load, and then a clock to end the excuse.
Nine of fourteen declared bugs came from that. One, `erratic-link-stays`, was marked only by "replies are late", so it also excused new bugs.

## The design
| Part | What it does | What it replaced |
|---|---|---|
| Pings (`lookout.rs`) | Finds a member that has stopped, while clients wait | Nothing. Heartbeats remain for an idle chain, and for one cut link. |
| A flag on `Renew` | Skips the wait for a tail that never reads alone | Nothing |
| The race (`race.rs`) | Compares all nodes at the same probes, by one limit | Meters of lookups and of checkpoints' steps, two rules for round trips, and one for missed heartbeats |
| Counts of messages (`losses.rs`) | Finds the link that loses any kind of message | Gaps between neighbours' positions, accusations and their answers, gateways' complaints, withheld renewals, and the end of a busy link's excuse |

The probe of a link's width stays as it was, except that any backlog starts it while work is late.

### Why the wait can be skipped
A tail that is not `never_frozen` answers a read only after a round that began after the read arrived, and that every member answered from within the epoch.
Every later quorum has sealed one of those processes, or has outlived them. So no later chain had started when the read arrived, and no clock is needed.
Whether a tail reads alone is fixed for the life of its process, and each of its requests says so. A member that was sealed therefore knows of every lease that can matter.
A quorum with no process of the last chain, and a forced recovery, know nothing, and wait as before.

A second reader tried a chain that never served, a replaced member, a rebooted member, a frozen tail and `LEASE` reads, and found no break.
The check `lease` now lets a chain start during a lease only if its requests had no flag, and fails any read that such a lease serves alone.

## Figures
Five real processes shared a busy machine with their load of 15,000 operations a second, 40% of them transfers. Every balance was right. Each row has one run each for the head, the middle and the tail.
The earlier figures are from another day, at 25,000 a second, and the two were not run alternately.

| | Before | Now |
|---|---|---|
| A kill stops service for | 1.27, 1.02, 1.62 s | 0.143, 0.138, 0.140 s |
| A pause stops it for | 1.00, 1.16, 1.61 s | 0.141, 0.139, 0.139 s |
| New chains beside a node with repeated pauses of 80 ms | 0 | 0 |

The pings alone give the gain for the head and the middle. For the tail, the wait for the lease would still end 1.6 s after the last renewal.

These saved plans are now regressions. None fails as it did under 32 lucks, or under 24 for the plan of slow processors, which was fixed last.

| Plan | Failed before | What fixed it |
|---|---|---|
| `erratic-link-stays` | 7 of 8 lucks | Counts of messages, and dummy entries |
| `mute-sender-is-blamed-late` | 1 of 8 | The same |
| `busy-tail-excuses-its-slow-reads` | 8 of 8 | As many reads on the other nodes, in place of a margin for each lookup |
| `slow-reads-change-the-chain` | 19 of 32 | Probes in place of lookups' times. One luck of 32 now fails `liveness` with no chain change, which is not traced. |
| `slow-link-is-dropped-late` | 7 of 8 | Pings |
| `proposers-compete-on-slow-disks` | 2 of 8 | A proposer says so before its own sync has ended |
| `first-long-merge-drops-a-member` | 0 of 8, and at least 1 of 32 | Empty jobs in place of merges' times |
| `slow-processor-sets-the-pace`, `slow-processors-change-the-chain` | At least 1 of 32 each | The time of the cheapest event |

Four rare plans that were not declared pass under 32 lucks too. That proves little, since they failed under few before.

Two guided hunts of about ten core-minutes each found three undeclared failures: the full disk and the link that reorders, which are among the wrong guesses below, and a narrow link with hardly any backlog. All three plans now pass.
Reference seeds 5000 to 5100 pass, and so did three default hunts of 40 s on four busy cores, with about 3,900 short runs each.
The patch that keeps a slow link in the chain fails its erratic plan under 13 lucks of 16, and no declaration excuses that any more.

## Options
| Option | Outcome |
|---|---|
| Tick every 25 ms, and propose when work is overdue | An earlier trial. It failed over in 0.13 s, but made 9 needless chains beside a node with pauses of 80 ms, and 12 proposals in 100 s of cold overload. An idle seed would have ten times the events. |
| Faster heartbeats in place of pings | Not built. All twenty links would carry them whenever one sync is long. |
| Drop the busiest node on trial, and take it back if that does not help | Not built. Under overload each trial is a needless chain. |
| One probe that crosses a link, syncs and reads | Not built. It would wait in the queues that load fills on the chain's links only, so three idle links would always win. |
| Lower the margins while clients wait | Not built. It would drop a disk that is throttled to just below the load, which stays a declared bug. But it would also drop whichever sound node is merging under overload. |
| Number each message, to count losses exactly | Not built. One encoding could no longer serve all peers, and the check for storms tells repeats by their checksums. |

## Wrong guesses
- *That a late message would take its loss back soon enough.* A heartbeat overtakes what the same tick sent before it, so on a network that reorders, the count of missing messages goes up and down for ever.
  With each rise counted, 19 of 187 tests failed. Requiring the next heartbeat to confirm it left 4. Only new highs count now, and one fewer on a link that has reordered.
- *That an empty job stands for a checkpoint.* It needs no room. A hunt found a member with a nearly full disk that held up writes for 8 s, so a checkpoint that waits for room counts as a slow job.
- *That both ends of a lossy link should leave whenever the chain is late.* A sound node then left at each unrelated change. They leave only once a member says that the chain has stopped.
- *That a lost peer should vanish from `hears`.* One that had only been slow for a moment then took its accuser for deaf, and dropped it.
- *That probes are free.* With every processor slow, they and the extra heartbeats pushed the tail into silence under 5 lucks of 32. A node whose own events are slow now sends neither.
- *That one rule would be much shorter.* See below.

## What is missed
- `protocol/health` has about as many lines as before, and the goal was 800. What was deleted has paid for the pings and for two new measures.
  The rest is mostly the allowances for thin networks and the probe of width, which the tests of narrow links need.
- A bottleneck that makes each piece of work only a little slower wins the race: a throttled disk, or a link that is narrow for entries too short to leave a backlog.
- The two plans in which slow processors or slow reads on all five changed the chain now pass, but their kind is not gone. A later hunt of 0.2 core-hours found both symptoms again, by other plans. They are not traced, and no longer declared.
- A pause of over 125 ms now changes the chain while clients wait. That costs about as much as the pause itself, and leaves the chain one short for two seconds or more.
