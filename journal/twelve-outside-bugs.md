# Twelve known bugs of etcd and HashiCorp Raft

`zoo/outside` has workloads for Debian's etcd 3.4.23 and HashiCorp Raft 1.1.2, written without reading the bugs' reports.
The goal is to find two thirds of those of twelve public bugs that can occur. Nobody had checked how many that is, or whether the workloads can reach them.
The verdicts are in [that folder's page](../zoo/outside/README.md), and are model-labelled. This entry has the evidence, without the triggers of the bugs that are set aside.

## The draw

Each bug's name was hashed after the words `issue 64`, and the four lowest hashes were set aside: etcd 20221, Raft 697, etcd 17780 and Raft 696.
It was drawn once, before any source was read. A hash was chosen over a seeded shuffle, since it depends on no library's generator.
Drawing from each system apart would have been more even: two of Raft's three are set aside. It was not drawn again.

The secrecy is weak. The reports are public, and the survey that chose the twelve gave each a line, so earlier work may have known their outlines.

## Which can occur

For etcd, each fix on the 3.4 branch was compared with the installed source. All nine are absent. For Raft, the reports' causes were looked for in the source.
Then throwaway scripts tried to make the bugs happen, with real etcd on loopback and with Raft's in-memory transport. They aim at one bug each, so they are not kept beside the workloads.

| Bug | The faulty code | Fixed in | What the script saw |
|---|---|---|---|
| etcd 15220 | `recvLoop` answers a request for progress past the queue of events. | 3.4.25 | A watch from 2 got progress to 3, and then events 2 and 3. |
| etcd 15271 | `notify` advances `minRev` only when a send fails. | 3.4.25 | After its member was paused and sent a snapshot, a watch had 2, 3, 4, 2, 3, 4, 5. |
| etcd 17529 | `syncWatchers` advances a watcher that could not be told of a compaction. | 3.4.31 | On a full stream, a watch from a compacted revision began at 207 with no error. On an empty one it got the error. |
| etcd 18089 | `keyIndex.compact` drops a deletion at the compacted revision. | 3.4.34 | A watch from that revision began at the next. With a write there, it did not. |
| etcd 19179 | `restoreIntoIndex` skips a key of which only a deletion is left. | 3.4.36 | Not tried |
| etcd 20271 | `Defragment` and `applySnapshot` each rename a file over the database, with no common lock. | 3.4.38 | Not tried |
| etcd 20418 | `requestCurrentIndex` retries with the same ID, as it has since 3.4.20. | 3.4.42 | Not tried |
| Raft 695 | `processHeartbeat` sets the term off the main loop, and `dispatchLogs` stamps entries with the current term. | Open | Not tried |

Each of the four results for etcd came twice in two runs. The four bugs that are set aside were shown too.

**Eleven can occur, so the goal is eight.** 19179 is a gap in the fix of 18089. It loses the deletion at the compacted revision after a restart, and 3.4.23 loses that one anyway. No finding could tell the two apart.

## What the workloads reach

- **A wrong guess:** that no run sends an etcd snapshot. A leader keeps 5,000 entries for followers, 3.4.23 has no flag for that, and the workload makes about 30 writes a second.
  But a member that restarts loads only the entries after its own snapshot. If it then leads, it sends a snapshot to whoever lags. The script for 15271 works that way.
- **17529 is probably out of reach.** Go's client reads without limit, and three watchers get about 90 responses a second at most. A stream's queue of 128 fills only behind gRPC's own buffers, or if the sender is stalled for over a second.
  The workload was left as it is, since its author must not aim at a bug.

## The findings so far

**No hunt of these workloads on Debian's etcd or on HashiCorp Raft is on record,** so there is no score yet.
Two hunts ran `three.toml` on etcd 3.5.1, with only the specialist for [stalls at sites](stalls-at-sites.md): 57 runs in 254 core-seconds. No plan was shrunk, or run on a fixed version.

| Assertion | Runs | Examples | Attribution, by reading |
|---|---|---|---|
| A notice of progress comes after every event | 14 | Progress to 6 while 6 was due, and to 76 while 66 was | 15220. This is its very symptom. |
| A watch skips no revision | 11 | 60 while 59 was due, and 64 while 63 was | Probably 18089. One revision is lost, and the workload often watches from the compacted one. Nobody checked that it was a deletion. Neither example's run asks for progress, so 15220 did not cause it. |
| A watch gives no revision twice | 2 | 87 while 88 was due | Unattributed |

The last may be a thirteenth bug. After a notice of progress, Debian's client resumes at that revision and not at the next, which 3.4.24 corrected. The example's run asks for progress, and one revision is repeated, which fits. But others of the twelve break the same assertion.

Nearly half of those runs failed, and a failure ends a run. So the easy bugs will hide the others, unless a measurement ignores them.
