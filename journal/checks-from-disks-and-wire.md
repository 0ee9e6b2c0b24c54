# Judging durability and leases without the store's word

**Problem.** Checking replies alone finds a missing sync only when a power loss follows it in time,
and a bad lease only when another chain writes the very key being read. With the lease's expiry
check removed by hand, linearizability alone failed 1 seed in 60; with the lease wait removed, none.
The promises themselves must be checked, on some 18,000 writes and 15,000 reads a seed.

**Durability.** Real recovery of five disks at each acknowledgement was not built: even the few
recoveries that a run does make take about 2% of it. Instead a cursor follows each node's synced
log, and keeps one fingerprint for each entry. The hinted entry must hold the client's command, and
every intact member must have that fingerprint, or a checkpoint past it that real recovery finds.
A missing sync now fails on its first write, with no fault at all. Real recovery still runs on a
sample, since a cursor never looks back; one test scribbles behind it to show that.

**Leases.** The wire shows when each probe round began and who answered, and the simulator knows the
true skew. A lease is judged at the read's *arrival*, because a pause after the clocks are read is
harmless, and judging at the answer would blame the store for it. One rule is not about the tail at
all: no lease read may arrive after a later chain's START. That is what the lease wait is for.

**First boot.** An operator who stops at the first sign of service may leave two disks blank, and
one wipe then makes three, which rightly stops the store although the guard promised liveness. So
load waits, and forcing is repeated, until every node has voted. This came from reasoning, not a failure.

**Money** is deposited by `SET NX` ahead of a transfer until it is known to be there. A deposit at
the start of the run would be dropped or kept by the shrinker regardless of the transfers.

**What went wrong.** Both false alarms so far were in the cursor, and neither fix relaxed a rule.

- After a damaged directory is set aside, its file names are used again, and the cursor took the new
  files for the old (1 seed in 400). It now starts afresh when damage is found.
- The fingerprint mixed the entry's index into xxh3's seed. For short input, a change of seed can
  cancel a change of bytes, and two entries collided (2 seeds in 1,200 of a profile with very few
  keys and short values). The index is now hashed as data.
- Listing a node's files at each change of directory was quadratic. A seed with very many log files
  took 2.2 s, 58% of it in the cursor. Listing only from the cursor on cut the cursor's share of 25
  ordinary seeds from 16% to 8%.

Clients and all checks together now take about 28% of a run's CPU, by `perf` over 20 seeds. The
largest parts are issuing commands (7%) and following logs (6%).
