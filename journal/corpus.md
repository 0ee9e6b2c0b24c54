# One hunt, and a corpus that outlasts it

## The problem

At 355af21 a hunt was either blind or guided, and a guided seed was a search of up to eight minutes that
started from nothing. A default hunt on 32 cores cut off 73% of that work, and lost what it had learnt.
One common bug ended every guided seed. Nothing was kept for the next build.

## Where the search's memory lives

| Option | For | Against |
|---|---|---|
| Everything in the driver; the build only mutates and runs | One table for all cores, and a crash loses nothing | Each run would send hundreds of features with their moments, and every specialist would be split over two programs |
| Save the build's feature table | A new process can mutate at once | The saved format would change with every specialist, and its moments are wrong after an edit |
| **Plans in the driver; the table in the build, rebuilt by replaying them** | Only plans and feature IDs are saved, and a replay is itself a test of the new build | A new process spends up to 1,000 runs on catching up |

We chose the last, and did not build the others. The driver asks for one short run at a time: a proposal, a
replay or a mutation of a saved plan. A run costs 10 to 17 ms on chainkv, so the round trip does not show.

The price is that a guided seed no longer determines its runs. A failing short run is therefore recorded
with its plan, under the plan's hash. On a farm that hash makes recording idempotent, so a failure is taken
from any report of a lease, on time, repeated or late. The farm's corpus takes no part in those
transactions: each coordinator merges a copy in memory with the database's every 20 seconds.

## What to do with a corpus after an edit

Each saved plan carries six bits of its trace hash for every 16 events. Replayed on a new build, it shows
whether and where the edit first changed its run. That is selective. Of 12 planted bugs, seven changed between
0.7% and 24% of the replayed runs, two changed most of them, and three changed none of the first 500.

All trials used chainkv with only `linearizability` and `liveness`, one core each, and the default hunt. A cost
is all CPU time over all finds, in core-seconds, and a bug never found counts twice what was spent. There were
few trials, on machines of differing speed, so **a gap under about 1.5 may be noise**.

The first round had those 12 bugs, two trials of 110 core-seconds each, and a corpus that cost 900.

| After the edit | Found | Geometric mean |
|---|--:|--:|
| No corpus | 7 | 93 |
| Replay only | 6 | 62 |
| Replay, and mutate at each divergence | 10 | **29** |
| Replay, and let the specialists work on runs that have diverged | 7 | 51 |
| Both of those | 9 | 43 |

The second round had eight of those bugs, and five trials of 80 core-seconds.

| | Geometric mean |
|---|--:|
| Both kinds of mutation, most valuable plans first | 36 |
| Mutation at the divergence only | 42 |
| The same with 90% replays and half as many mutations | 32 |
| The same in an arbitrary order | **18** |

- **The specialists gained nothing**, so that code was removed. It is in 413fe95. It recognised a mutation as
  changed by the edit if its run passed through the trace hash of a known divergence.
- **A wrong guess: the most valuable plans should go first.** Value favoured the plans found earliest, whose
  features are common. The order is now random. Each fixed order is one draw of luck, so the factor of two
  is uncertain. The same result suggested that a full corpus was evicting its late, rare finds first, so value
  now grows with the square root of the runs that a feature took to find. That change was not measured by itself.
- **After an edit that shifts every run, the corpus at first did not pay.** On those eight bugs, after the
  store's health logic was rewritten, cold hunts cost 121. With the old corpus they cost 105 to 132, at shares
  of 30%, 70% and 95% for first replays. Three bugs came two to seven times sooner, and most of the others later. A shifted plan
  misses its rare state, and its replays took time from the search. So after 1,000 replays their share now falls
  from 70% towards 15% as runs turn out to have changed. A changed plan also gives up its old features.

## On other bugs

Cells give the cost, and finds over trials. These 12 zoo bugs played no part in the choices above, but the
search's specialists were designed with the zoo in view, so this is no held-out figure. The driver was e0cebe7's,
the builds were of the store at 483c523, and a trial had 120 core-seconds. The corpus cost
1,200 core-seconds on the bug-free build.

| Bug | Cold | With the corpus |
|---|--:|--:|
| `boot-keeps-longer-stale-log` | 1201.1 (0/5) | 1201.0 (0/5) |
| `boot-keeps-void-batches` | 1201.8 (0/5) | 80.1 (5/5) |
| `copier-commits-past-match` | 7.1 (5/5) | 2.5 (5/5) |
| `lease-ignores-suspension` | 3.1 (5/5) | 3.7 (5/5) |
| `reads-before-backlog-applied` | 3.0 (5/5) | 2.9 (5/5) |
| `recovery-with-four` | 8.0 (5/5) | 5.9 (5/5) |
| `refused-transfer-forgets-id` | 1.7 (5/5) | 2.2 (5/5) |
| `restarted-node-votes` | 1.2 (5/5) | 1.7 (5/5) |
| `run-hides-newer-last-key` | 1202.2 (0/5) | 232.6 (2/5) |
| `snapshot-keeps-recent-changes` | 1.7 (5/5) | 2.3 (5/5) |
| `snapshot-skips-deleted-keys` | 134.8 (3/5) | 15.9 (5/5) |
| `transfer-id-evicts-neighbours` | 1201.6 (0/5) | 1202.2 (0/5) |
| **Found, of 12** | 8 | 10 |
| **Geometric mean, core-seconds** | 29.9 | 17.1 |

The corpus is worth 1.75 times. It gains 5 to 15 times on three dear bugs, and costs up to 0.6 s on those that a cold
hunt finds in three seconds anyway.

**A corpus from 58 commits earlier.** The corpus of the first round was made at c424c8b. These trials are of 0602cfe,
by which time 73 files of the store and its checks had changed, and with them every replayed run. A trial had 100
core-seconds. The 20 bugs are the 12 above and the eight of the second round.

| Bug | Cold | With the old corpus |
|---|--:|--:|
| `boot-keeps-longer-stale-log` | 802.1 (0/4) | 801.1 (0/4) |
| `boot-keeps-void-batches` | 341.2 (1/4) | 166.0 (2/4) |
| `copier-commits-past-match` | 1.9 (4/4) | 2.7 (4/4) |
| `lease-ignores-suspension` | 23.8 (4/4) | 4.3 (4/4) |
| `lease-wait-by-applied-chain` | 75.6 (3/4) | 127.5 (2/4) |
| `new-copy-inherits-old-part` | 143.7 (2/4) | 387.8 (1/4) |
| `new-session-renumbers-reads` | 800.8 (0/4) | 330.9 (1/4) |
| `other-boot-means-tail-left` | 75.6 (3/4) | 36.4 (4/4) |
| `outdated-lookup-is-kept` | 356.5 (1/4) | 22.8 (4/4) |
| `read-matched-by-number` | 9.3 (4/4) | 4.3 (4/4) |
| `reads-before-backlog-applied` | 6.1 (4/4) | 1.8 (4/4) |
| `recovery-with-four` | 3.7 (4/4) | 1.9 (4/4) |
| `refused-transfer-forgets-id` | 2.0 (4/4) | 1.7 (4/4) |
| `restarted-node-votes` | 1.1 (4/4) | 1.2 (4/4) |
| `retry-in-new-session` | 802.6 (0/4) | 372.1 (1/4) |
| `run-hides-newer-last-key` | 800.9 (0/4) | 803.0 (0/4) |
| `snapshot-keeps-recent-changes` | 3.0 (4/4) | 2.2 (4/4) |
| `snapshot-skips-deleted-keys` | 105.4 (3/4) | 5.5 (4/4) |
| `transfer-id-evicts-neighbours` | 801.9 (0/4) | 802.3 (0/4) |
| `truncation-keeps-void-start` | 373.0 (1/4) | 64.5 (3/4) |
| **Found, of 20** | 15 | 17 |
| **Geometric mean, core-seconds** | 55.6 | 28.5 |

The old corpus is worth 1.95 times. `lease-wait-by-applied-chain` and `new-copy-inherits-old-part` got worse.

## What is left

- A plan's luck is keyed by time, so a change of timing loses the rare state that the plan was kept for.
  Faults tied to probes would survive such an edit better.
- Replaying 4,096 plans takes a core-minute. Code coverage for each plan could say which ones an edit can
  touch, without running the others.
- A panic still costs the search's process all that the corpus does not hold.
- We did not measure sharing between cores, or a farm with and without `--isolated`.
