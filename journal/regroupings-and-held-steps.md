# Regroupings, held steps and blackouts

**Problem.** After [Forcing coincidences](forcing-coincidences.md), ten of 35 deep bugs were never found. Thirteen new bugs of chainkv,
written without sight of the search, cost it 272 core-seconds a find, and five were never found.

**Result: a find costs 2.2 times less than before this change,** on 40 bugs, and 4.3 times less on the thirteen. The plans of those thirteen had been read,
so unseen bugs may gain less. `aa1cdfea` was not run again. Eight bugs are still not found, so 95% of trials do not succeed.

## Where the bugs were lost

The hand-written plans fall into few groups. The figures come from replaying a plan under 12 lucks with one thing changed.
The other rows were inferred by comparing the plans with what the specialists can draw.

| Cause | Evidence | Remedy |
|---|---|---|
| The cluster heals between two faults. | Five plans have two or three partitions end to end. A quorum shift starts from a whole cluster, and has no spare. | `regroupings` |
| A reply must outlive a partition. | Three plans of stale reads. Only a reflex did that, on a random cue. | A move that holds the last messages before a cut |
| One kind of message must outlast a timeout, under load. | `hold-ends-with-its-batch` fails 9 times; with the default timeout never. At 10 operations a second it never fails, and at 100 ten times. | `held_steps`, and *brisk* plans: few keys, and timeouts at their limits |
| A replaced machine must still hold a role. | One plan. `operators` aims a spare at any node. | A move that replaces a role's holder |
| Healthy replicas hide a torn write. | Both plans cut the power of several nodes at the same point. | `blackouts` |
| Later load covers the damage. | `proposer-fetches-by-length` fails 9 times, and never with the usual load. | Nodes leave with undone work, before a lull. **It did not help.** |

## Real hunts

The method is that of [Forcing coincidences](forcing-coincidences.md#real-hunts), on builds without `--optimised`. Before and After alternated for three rounds on 32 cores.
In a round each bug had up to three hunts within 80 core-seconds. A cost is CPU time over finds, with the finds in brackets, and no find counts as 800.
With so few finds, a gap under threefold on one bug may be noise. One hunt on each side ended on a failure that the clean build has too; neither was kept.

After is "Delay the last messages before a partition, and let minorities take turns". **The final mix, with the decisions below, was not measured.**

| Bug | Before | After |
|---|--:|--:|
| copied-log-renews-the-vote | 240 (1) | 8 (9) |
| five-reports-end-the-lease | 240 (1) | 19 (8) |
| hold-ends-with-its-batch | 241 (1) | 120 (2) |
| long-log-needs-no-snapshot | 48 (5) | 80 (3) |
| new-chain-ends-holds | 120 (2) | 39 (6) |
| only-members-note-processes | none | none |
| promise-answers-renewals | none | 79 (3) |
| proposer-fetches-by-length | 60 (4) | 246 (1) |
| reported-tables-not-merged | 120 (2) | 6 (9) |
| empty-request-passes-nothing | none | none |
| needless-snapshot-commits-nothing | 240 (1) | 120 (2) |
| round-spares-one-silent-member | none | 38 (6) |
| retried-read-joins-open-round | none | 13 (9) |
| boot-keeps-longer-stale-log | none | none |
| boot-keeps-void-batches | 80 (3) | 120 (2) |
| lease-wait-by-applied-chain | 240 (1) | 60 (4) |
| other-boot-means-tail-left | 240 (1) | 13 (9) |
| outdated-lookup-is-kept | 60 (4) | 120 (2) |
| truncation-keeps-void-start | none | none |
| read-joins-open-round | 241 (1) | 8 (9) |
| trimmed-fetch-stays-under-way | 116 (2) | 240 (1) |
| lease-wait-credit-kept | 240 (1) | none |
| lease-wait-by-wall-clock | none | 240 (1) |
| start-on-majority | none | 116 (2) |
| snapshot-rename-unsynced | none | none |
| rank-by-length | 60 (4) | 60 (4) |
| retry-in-new-session | 36 (6) | 33 (7) |
| synced-of-old-epoch | 33 (7) | 9 (9) |
| copying-clears-blank | 13 (9) | 16 (9) |
| three-blank-disks-recover | 26 (8) | 34 (6) |
| new-session-renumbers-reads | 10 (9) | 10 (9) |
| raft: install-leaves-cached-image | none | none |
| raft: read-cache-survives-snapshot | 78 (3) | none |
| raft: torn-new-log-stops-boot | 120 (2) | 15 (9) |
| raft: reelected-leader-repeats-writes | 14 (9) | 6 (9) |
| omnipaxos: promises-confirm-early-reads | 240 (1) | 240 (1) |
| omnipaxos: boot-compacts-in-place | none | 36 (6) |
| omnipaxos: bare-truncation-not-journalled | 7 (9) | 7 (9) |
| omnipaxos: long-suffix-cut-short | 22 (9) | 51 (4) |
| omnipaxos: newest-duplicate-delivered | 38 (5) | 25 (8) |
| **Geometric mean** | 149 | 68 |
| The thirteen new bugs, listed first | 272 | 63 |
| chainkv's other 18 | 132 | 81 |
| Raft's 4 | 101 | 87 |
| omnipaxos's 5 | 64 | 37 |

`proposer-fetches-by-length`, `read-cache-survives-snapshot`, `outdated-lookup-is-kept`, `long-suffix-cut-short`, `lease-wait-credit-kept`
and `trimmed-fetch-stays-under-way` became about twice as dear, or more. The older specialists have a third of the CPU that they had.

## Each specialist alone

One search had about 20 bugs of chainkv switched on, and only one specialist, for 42 to 48 trials of 14 core-seconds. Figures are core-seconds a find.
**They flatter:** a third of the finds needed more than one bug. Real hunts never found `boot-keeps-longer-stale-log`, which cost 40 here.

| Bug | `cycles` | `held_steps` | `regroupings` |
|---|--:|--:|--:|
| round-spares-one-silent-member | 122 | 268 | 3 |
| promise-answers-renewals | 249 | 275 | 11 |
| long-log-needs-no-snapshot | 81 | 175 | 11 |
| start-on-majority | none | none | 14 |
| only-members-note-processes | 250 | 558 | 42 |
| retried-read-joins-open-round | 11 | 11 | 7 |
| five-reports-end-the-lease | 3 | 3 | none |
| new-chain-ends-holds | 41 | 20 | 87 |
| lease-wait-by-wall-clock | 68 | 22 | none |
| hold-ends-with-its-batch | 42 | 31 | 62 |
| lease-wait-by-applied-chain | 501 | 42 | 462 |
| empty-request-passes-nothing | 95 | 45 | 109 |
| Milliseconds a run, with some of the examples' | 26 | 11 | 10 |

`blackouts` alone found `torn-new-log-stops-boot` in 0.5 core-seconds, in two trials. The other three found it once in 115.

## Each part alone

Each of those trials put every part in either 5% or 70% of its plans. A figure is the rate of finds at 70 over that at 5. The noise is about 15%.

| Part | `cycles` | `held_steps` | `regroupings` | Decision |
|---|--:|--:|--:|---|
| The last messages before a cut are late | 1.76 | | 1.19 | kept; four times on stale reads |
| Stranded leases | 1.22 | 1.33 | | raised in `held_steps` |
| Few keys | | 0.75 | 1.51 | kept |
| Timeouts at their limits | | 1.02 | 0.98 | kept, on the replays above |
| Quick machines | | 1.03 | 1.16 | kept |
| Sizes at their limits | | 0.55 | 0.67 | lowered; three times on one storage bug |
| The kind is held on every link | | 1.21 | | raised |
| More load | | 0.80 | 0.87 | kept, for requests out of order |
| Reflexes | 0.95 | | 1.20 | raised in `regroupings` |
| A spare | | | 0.98 | kept; all ten finds of one bug were at 70% |
| Undone work; restarts | | | 0.86; 0.80 | kept, with no measured gain |
| Inherited settings; a bad condition throughout | 0.69; 0.57 | | | lowered |
| Buggify sites; echoes; lulls | 1.24; 1.48; 0.94 | 1.14; 1.00; 0.70 | 1.04; 1.09; 0.96 | unchanged |
| Brisk plans | 0.93 | | | dropped; see "Try brisk plans in cycles" |

## Shares

With all checks, the three take a fifth of the profile's CPU. `cycles` gives up half of its share, and each of the others a seventh.
A hunt that leaves out `availability` multiplies the shares of these four by six; in the column After it was four. Variants shrink accordingly.
A hunt for the first failure now spends a twentieth of its budget before its first reference seed. That seed used to come after one second, and
cost about three, so hardly any find of chainkv's cost between 1.6 and 3.7. Neither change was measured alone.

## Not done

Faults are still not chosen from the causal trace. `held_steps` pairs kinds of message with moves at random, which is no systematic sweep.
Nothing aims at the lines that a commit changed. Bugs of storage that need exact sizes, such as `install-leaves-cached-image`, remain out of reach.

## A flaw in `--ignore` that the new plans showed

A finding of the testbed shrank to a pause and a power loss, though the pause only gave the timing. `--ignore` learnt that the bug needs a stall,
and took a power loss alone for another bug. It now drops that need if the special faults alone give the same wording and probes.
The first try also asked that the bug have some probes, and still failed the test.
