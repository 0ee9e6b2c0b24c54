# Getting ready for a thousand workers

The figures of the runs are in [docs/scale.md](../docs/scale.md). There was machine time for one large run,
so as much as possible had to be found before it.

## The lock was full, twice over

Every writer [takes a turn](farm-record.md) under one lock. A coordinator under 2,000 stand-ins had been
measured, but never several, and nothing said how busy the lock was. Now a metric does.

**On one machine,** four coordinators held it 55% to 65% of the time for 1,000 stand-ins and 46 users, and 97%
for 3,000, who got through 5,054 of their 9,000 seeds a second. In a profile, most of that time was commits,
so what mattered was the number of turns.

- Each coordinator rested according to its own share of the workers, so adding coordinators added turns.
  Now the rest follows the size of the farm.
- Adding up statistics was 18% of the time held. It is now done between turns.

That gave 38% for 1,000, and I thought it was mended.

**On 108 machines the lock was held 98% of the time, for 100 workers.** The database used 0.18 of a core.
A turn made about seven round trips while it held the lock, which is nothing over a socket and was 21 ms
over that network. The clean campaign hardly showed it, at 96% of the machines' own speed, because a slower
turn just serves more workers. Among 46 users, though, 15% of the cores idled, and one first result took 16.5 s.

| Option | For | Against |
|---|---|---|
| Ask for everything along with the lock, and read the briefs along with the commit | One round trip. No rule changes | Queries and their answers are apart in the code |
| Write builds and join ranges without the lock | Shorter turns for uploads | New races with collection, for a fifth of the gain at most by my estimate |

I built the first only. With 2 ms added to each round trip and to each commit, taken alternately on a crowded machine:

| Stand-ins | Version | Load | Lock held | Seeds a second, of 3 each | Exchange, median and p99 | Least share |
|--:|---|--:|--:|--:|--:|--:|
| 1,000 | At first | 172, 206 | 105%, 91% | 2,733, 2,755 | 254 ms, 2.0 s; 164 ms, 2.6 s | 86%, 74% |
| 1,000 | Now | 131, 115 | 56%, 51% | 2,895, 2,894 | 144 ms, 0.66 s; 135 ms, 0.47 s | 96%, 95% |
| 3,000 | At first | 99, 68 | 106%, 105% | 6,462, 7,351 | 742 ms, 4.4 s; 608 ms, 4.1 s | 22%, 51% |
| 3,000 | Now | 176, 101 | 83%, 61% | 6,278, 8,646 | 1.0 s, 4.0 s; 201 ms, 1.4 s | 91%, 96% |

The next rehearsal, with 260 workers on a network about twice as quick, held it 11% of the time, and 43% among 46 users.
Large farms' workers were also asked to report less often, so that figure has three causes.

The time held is measured at the coordinator, so it can pass 100%. The machine's load moves these as much
as the version does: the first run of the new version with 3,000 was no faster than the old.

## What else only shows at that size

- **Cold starts.** A worker preferred any build on its disk, so 20% to 29% of leases changed the build. It now
  prefers the one that it runs: 9% to 10%, most of them first fetches.
- **A lead that took minutes to repay.** That preference was allowed a slack in proportion to a user's share. A
  user who had had the farm nearly alone got 43% of a share in the half minute after 45 others came. The slack
  now stops at two core-minutes.
- **Leases of one seed.** Near its end a campaign was spread over all the farm's cores, though it would get a
  fortieth of them. Found by reading, and shown by a test.
- **Comparisons between machines** were limited to eight at a time, too few for one pass in 200. Also by reading.

## Wrong guesses

- I expected a thousand workers fetching one build to be the worst of it, and thought of sending differences
  between builds. One coordinator served 180 fetches of 7.5 MB in 2.6 s, so nothing was done.
- I took a thousand machines to start in 11 minutes. Three rehearsals took 2.2 s for each, which would be 36. The
  choice was some 370 separate machines, or 1,000 workers on 250. The farm sees workers, with their connections and
  fetches, so I took the second. It shows less about machines that differ, and a loss takes four workers at once.
- A campaign's limit of a million failures did not matter: a flood has 60,000 seeds.

## The shape of the run

- **The tap is there for the flood only.** It is one machine with a thread for each connection. Had it been
  a bottleneck, it would have spoilt the one measurement of speed. Several taps would have several clocks, and the
  judge needs one. Builds go round it, by `--builds-from`.
- **Six users hunt the same flood.** The undisturbed hunt can afford some 14,000 core-seconds, which is 14 seconds
  of the farm. Shared fairly among 41 users, one such flood holds 24 workers, and the loss of a tenth would meet
  two of them. A shorter profile changes neither number, and a larger flood could only be compared in part. Six
  copies hold 130 workers, and each is compared in full with one local hunt.
- **The rare bug** was first `silent-tail-not-waited-for`, but that failed 104 of 6,000 seeds. Beside the same
  common bug, `lease-wait-by-applied-chain` failed 3 of 5,000.
- **Hunting alone should have come after the campaign too.** The hosts seem to have slowed by a tenth in those ten
  minutes, which is nearly all that the farm appears to lose, and there is no second measurement to show it.
- The first rehearsal's record was lost: I let the machines go before I had seen that it had been copied.
