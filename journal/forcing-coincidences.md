# Forcing coincidences

**Problem.** At `aa1cdfea` a deep bug cost about 300 core-seconds with only the clients' checks. Runs reached the faulty line often,
and then lost up to a thousand times at each later step. The goal was ten times less.

**Result: 3.7 times on the tuning bugs, which misses the goal.** Bugs of stale messages and retries gained most. Without those ten the gain
is 1.8, and bugs of leases and storage are about as dear as before. These bugs were tuned on, so new ones may gain less.

## Real hunts

47 bugs were put behind switches in one optimised build for each system, and one switch was on in a hunt. Each hunt had one core, an empty corpus and
`--properties linearizability,liveness`, on a machine of 32 cores that ran all bugs at once. A find must pass on the clean build.
In each round a bug had up to three hunts within 140 core-seconds (first two columns) or 115 (last two). The first two columns
alternated, and so did the last two. There were three rounds, but one of the last column's overran its time limit and is lost.

A cost is CPU time over finds, with the finds in brackets. A bug never found counts as 800. The table has the 35 bugs that cost
`aa1cdfea` over ten seconds. No trial was as long as 400, so the share that succeeds within that is unknown. It is well under 95%.

- **Echoes:** `8ce672c5`, with echoes, lulls, cycles, reflexes, leads and variants.
- **Service:** `7a8d5bb3`, which adds trained builds, and variants for service that take CPU.
- **Tuned:** that, with "Keep the moves that gain, and drop the signal of counters". Part of it was then taken back (see below).

| Bug | aa1cdfea | Echoes | Service | Tuned |
|---|--:|--:|--:|--:|
| boot-keeps-longer-stale-log | none | none | none | none |
| boot-keeps-void-batches | 105 (4) | 210 (2) | 172 (2) | 230 (1) |
| copying-clears-blank | 84 (4) | 16 (9) | 15 (9) | 14 (6) |
| lease-wait-by-applied-chain | none | none | none | none |
| new-session-renumbers-reads | none | 7 (9) | 14 (9) | 9 (6) |
| only-members-confirm | none | none | none | none |
| other-boot-means-tail-left | none | 420 (1) | 346 (1) | 38 (4) |
| outdated-lookup-is-kept | 210 (2) | 76 (5) | 83 (4) | 77 (3) |
| three-blank-disks-recover | 210 (2) | 206 (2) | 18 (9) | 23 (6) |
| session-named-by-boot | none | 9 (9) | 11 (9) | 10 (6) |
| stale-append-accepted | 16 (9) | 6 (8) | 7 (9) | 5 (6) |
| synced-of-old-epoch | 210 (2) | 27 (8) | 41 (6) | 21 (6) |
| truncation-keeps-void-start | none | 421 (1) | none | 231 (1) |
| read-joins-open-round | 71 (5) | 89 (4) | 115 (3) | 77 (3) |
| write-reply-ignores-session | 420 (1) | 4 (9) | 5 (9) | 8 (6) |
| trimmed-fetch-stays-under-way | none | none | none | none |
| lease-wait-credit-kept | 420 (1) | none | none | none |
| lease-wait-by-wall-clock | none | 420 (1) | 346 (1) | 230 (1) |
| start-on-majority | none | 75 (5) | 346 (1) | none |
| snapshot-rename-unsynced | 102 (4) | 420 (1) | none | none |
| rank-by-length | 420 (1) | 210 (2) | 172 (2) | 230 (1) |
| lost-session-means-no-effect | none | 15 (9) | 20 (9) | 10 (6) |
| repeated-register-clears-lanes | 23 (9) | 2 (9) | 3 (9) | 2 (6) |
| retry-in-new-session | none | 21 (7) | 54 (6) | 77 (3) |
| raft: install-leaves-cached-image | none | none | 345 (1) | none |
| raft: reelected-leader-repeats-writes | 138 (3) | 15 (9) | 10 (9) | 10 (6) |
| raft: read-cache-survives-snapshot | 420 (1) | 57 (6) | 79 (4) | 115 (2) |
| raft: torn-new-log-stops-boot | 84 (5) | 420 (1) | 172 (2) | 115 (2) |
| omnipaxos: bare-truncation-not-journalled | 206 (2) | 13 (9) | 12 (9) | 75 (3) |
| omnipaxos: promises-confirm-early-reads | none | 420 (1) | 345 (1) | none |
| omnipaxos: rescued-journal-counts-one-boot | 22 (9) | 5 (9) | 7 (9) | 8 (6) |
| omnipaxos: boot-compacts-in-place | none | none | none | none |
| omnipaxos: long-suffix-cut-short | 76 (5) | 25 (9) | 22 (9) | 28 (5) |
| omnipaxos: peer-boot-never-updated | none | 14 (9) | 16 (9) | 9 (6) |
| omnipaxos: newest-duplicate-delivered | 126 (3) | 34 (8) | 31 (8) | 31 (5) |
| **Geometric mean of these 35** | 287 | 78 | 80 | 78 |
| chainkv's 24 | 318 | 85 | 96 | 80 |
| Raft's 4 | 250 | 131 | 82 | 101 |
| omnipaxos's 7 | 217 | 43 | 43 | 61 |
| Without stale messages and retries, 25 | 299 | 175 | 161 | 169 |
| All 47 | 97 | 34 | 36 | 33 |

`snapshot-rename-unsynced` and `boot-keeps-void-batches` are over twice as dear, on few finds. The store's engine and snapshots were
rewritten meanwhile, so they are not quite the same bugs. Twenty hunts of the newer versions ended on a failure that the clean build has too. They count as time without a find.

## Each change alone

One search had 13 to 17 bugs of chainkv switched on. Each trial drew every option at random, and a figure is the rate of finds with the option over
the rate without, as a mean over bugs. Each of two experiments had about 170 trials of 90 core-seconds. **The noise is about 15%,** and more in the first.

| Change | First | Second | Decision |
|---|--:|--:|---|
| Echoes in 40% of new plans | | 2.2 | kept; 80% adds nothing |
| The specialist `cycles` | | 1.5 | kept; 2.5 times its share gave 0.94 and 1.03 |
| Reflexes within cycles, on messages, probes and roles | | 1.0 | kept; 1.1 on the deepest bugs |
| Following leads | | 1.1 | kept; four times as long gave 0.86 |
| The specialist `reflexes` | | 0.95 | kept: four times its share gave 1.4 on Raft and omnipaxos |
| Lulls behind new plans | 0.9 | 1.0 | removed, and brought back |
| Lost heartbeats as a move | | 1.26 | **added** |
| A stranded lease holder's heartbeats are lost first | | 1.09 | **added** |
| Stranded leases in 55% of cycles, not 25% | 1.11 | | 40% |
| Limits of settings in 30% of cycles, not 60% | 95% gave 0.83 | 1.37 | **30%** |
| Fewer bursts and less steady load in cycles | 1.07 | | **halved** |
| No signal `counter_order` | 1.28 | 1.10 | **removed**; runs cost a tenth less |
| Moves among the patterns of all plans | | 1.22 | added, and taken back |
| More share for `operators` | | 1.16 | raised, and taken back |
| Cutting a random set of links | 1.36 | 0.81 | dropped |
| Losing a random set of kinds of message | 1.07 | 0.96 | dropped |
| Muting a leader under load, and then removing it | 1.01 | 0.98 | dropped |
| Bringing a rare probe about in every round, with a reflex | 0.91 | 1.05 | dropped |
| Isolating a lead's node at once, under load | 0.99 | 1.04 | dropped |
| A shorter warm-up; a reaction time of 2.5 s for 4 s | 0.90; 0.82 | | dropped |
| More buggify sites; fewer rounds; four times the crash points | 0.88; 1.01; 0.91 | | dropped |

The dropped designs are in "Try filters, mutes, cut links and two more follow-ups". `reprise::replicas` was not measured alone.

## What went wrong

- **Gains of 1.1 to 1.4 each did not multiply.** Together they gave 1.03 in real hunts, and 1.2 on chainkv. The best of twenty noisy figures is mostly luck.
- **A mean hides a bug that needs one thing.** The tuned search, which had no lulls, took six times as long for `bare-truncation-not-journalled`,
  and a test's hunt missed a spare. Lulls, the earlier shares and the earlier patterns were brought back on suspicion. That last mix was not measured.
- **Blaming a failure on one bug of many lost most finds** in the first experiment. Switching any bug off shifts the run, so a rare coincidence
  vanishes. Some bugs seemed 80 times dearer than in real hunts. The second switched bugs off one at a time, and kept each that the failure needed.
- **Hand-written plans mislead.** Nearly all lose chosen kinds of message, but a random choice of kinds gained nothing. Only the heartbeat did.

## Where the rest is lost

Core-seconds until any check sees damage, and until a client does, in the second experiment. Other bugs' leads compete there, so the second figure is high.

| Bug | Damage | Client |
|---|--:|--:|
| read-joins-open-round | under 1 | 247 |
| other-boot-means-tail-left | 47 | 142 |
| lease-wait-by-applied-chain | 160 | 389 |
| boot-keeps-longer-stale-log | 275 | 275 |
| lease-wait-credit-kept | 421 | 741 |
| truncation-keeps-void-start | 427 | 460 |

For most, the first damage is the dear step, so better follow-ups can gain at most threefold. Faults chosen from the causal trace, sweeps of pairs
and aiming at a commit's changes were not tried.

## Shrinking an echo

An echo needs a boot or a change of role. So the testbed's late copy shrank to three faults: the echo, a crash to set it off, and a partition.
The shrinker now tries plain duplicates in its place, under 16 salts, and that plan has one fault.
