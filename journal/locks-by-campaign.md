# A lock for each campaign, and none for scheduling

## Problem

Every write took the farm's one lock, read all open campaigns and jobs, and chose work in a time that grew with the square of the campaigns.
With 400 hunts queued, 1,000 workers stalled for a minute. At 10,000 workers and a round trip of 1 ms, submissions timed out.

## Options

| Option | Why not |
|---|---|
| Keep the lock, and mend the quadratic choice | Tried earlier: 10,000 workers went from 0% to 40% busy. |
| A transaction for each campaign | A batch of 1,000 exchanges touches about 400 campaigns, so thousands of commits a second. |
| One coordinator schedules from memory | It needs an election and a takeover, and coordinators would no longer be alike. |
| Allot cores for minutes, and recall them | A second mechanism beside leases. Leases of up to 8 s on large farms give some of its gain. |
| **A row lock for each campaign, taken in eight lanes; choices from a snapshot** | Chosen. Recording and its rules did not change at all. |

Only the first was built. A batch is split by campaign number modulo eight, so it makes eight commits, side by side, and waits for at most one transaction of each other coordinator.

- **What campaigns share** is users' shares and a few counters. Updating their rows would make commits take turns again. Each transaction adds a row to a *ledger* instead, which readers add up and the sweep empties.
- **Numbers** came from one counter. Jobs and tallies are now numbered within their campaign. A lease's number was at first random, but the acceptance tests' judge relies on later leases having greater numbers, and failed. It now follows the clock. With eight random bits, two databases at one instant gave out the same number in 1 test of 300, so it has fifteen.
- **A choice may be stale.** It is checked under the campaign's lock: the job may be taken, the seeds gone, or the user's limit reached. That limit is checked only against the chosen campaign's own leases,
  so two coordinators can briefly take a user with two campaigns past three quarters of the cores.
- **The floor of the shares** rises only by what the snapshot showed. If it rose with the batch's own choices, one lane's rise could come before another's charges, and charge a user twice.
- **A retried request must wait for the standby,** even if it finds its work done. Locking a row is a write, so that holds. A piece of a lease that is gone locks nothing, so it makes the worker's row be written.
  At first every exchange began with a commit, and a failover test caught the extra one. Now an idle farm commits nothing for its polls.

## What the load test found

Each of these showed only at 10,000 workers.

| Seen | Cause | Change |
|---|---|---|
| "too many clients" | Lanes multiply connections | 30 for each coordinator |
| One user had 5% of a share for minutes | They had had the farm alone, and paid back 8,000 core-seconds at 25 a second | A lead is capped at about 10 s of a share |
| Slow builds had 76% of a share | Their refunds were lost at the floor, which was 2 s below the least | 2 s for each core of a share: 97% |
| 400 uploads at once took 9.9 s at the median | Each took the farm's lock twice, and emptied the ledger | Uploads lock only their owner, and only the sweep empties it: 2.4 s |
| Exchanges took up to 13 s after a coordinator's death | The listener yielded after each connection, to thousands of busy tasks | It yields only when it is full |
| The generator itself seized up | The HTTP library started a thread to look up an IP address, for each request | It no longer does |
| 400 new builds at once took workers 2.9 s to fetch | Each asked the database for the list of chunks | The list is cached: 0.09 s |

## Figures

`examples/load.rs` with its defaults: 10,000 stand-ins of one core, 400 users, three coordinators, a folder as the store, no TLS and no standby. Half the campaigns are mixed, and a user in ten has seeds of 13 s.
It ran at raised priority on ten cores of a machine with a load of 50 to 290, so waits are probably too long. The round trip was 1.3 to 1.5 ms. A first result is timed from the start of the upload, and slow builds are left out.

| Steady, for 60 s | Before the listener's change | After it | After all |
|---|--:|--:|--:|
| Cores busy | 99.4% | 99.0% | 99.5% |
| First result: median, p95, p99 | 4.8, 6.8, 7.9 s | 4.4, 6.3, 7.9 s | 3.4, 4.9, 5.6 s |
| Shares, least and most, of equal | 81%, 129% | 74%, 123% | 82%, 122% |
| The user with 20 campaigns; slow builds | 99%; 97% | 102%; 97% | 95%; 96% |
| An exchange: median, p99 | 1.2, 2.2 s | 0.8, 2.1 s | 0.45, 1.1 s |
| Cores of coordinators; of PostgreSQL | 2.2; 1.2 | 2.3; 1.3 | 2.7; 1.5 |
| Locks in use | 47% | 47% | 39% |
| All users at once: first result, p95 and p99 | 14.2, 16.1 s | 9.3, 11.4 s | 5.5, 26.9 s |
| A coordinator is killed: longest silence of a worker; worst first result | 17.4 s; 14.2 s | 6.1 s; 6.2 s | 6.9 s; 7.3 s |

Each column is one run, and the machine's load differed, so the columns do not show what one change gains. The last had twelve cores.

**Shares are not within 20% of each other** over a minute, probably because a mixed lease takes 14 s; no longer window was measured. The first result meets its goal narrowly, and not when all users come at once.
A first lease waits behind the one that its worker is finishing, for 0.7 s and two round trips, so slow exchanges count several times. A batch of over half a second now logs its steps.

Two later changes to the choice of work were measured together, one run each, at ordinary priority. Each was aimed at one row, and the causes are from reading.

- **A lease beyond a user's share of the cores counts as 16 s more.** A mixed hunt's first results come before their short runs, so its leases were priced at a tenth of their cost, and its user took cores in a burst and then starved.
- **A first seed goes first however far ahead its user is,** up to half a share. The user who had had the farm alone waited out their whole lead.

| | Before, at a load of about 15 | After, at a load of up to 155 |
|---|--:|--:|
| Shares over 60 s, of equal | 76% to 125% | 83% to 109% |
| The user with 20 campaigns; slow builds | 102%; 94% | 94%; 93% |
| Shares over the 20 s after a coordinator's death | 30% to 180% | 83% to 123% |
| All users at once: first result, p95 and p99 | 9.2, 21.8 s | 7.9, 8.7 s |
| Steady: first result, p95 and p99 | 4.4, 5.1 s | 6.2, 6.9 s |
| Steady: an exchange's median | 0.30 s | 0.95 s |
| Cores busy | 99.8% | 99.3% |
| Leases of another build than the worker's last | 30% | 46% |

The most is still 1.31 times the least. The slower steady figures are probably the machine's, but no run shows that. Stand-ins pay next to nothing for a change of build, and real workers do, so that cost is unmeasured. No other weight than 16 s was tried.

A real worker asks for its next lease 0.7 s ahead, but only if it knows when the present one ends. So a core idled for a round trip after every job but a spot check. Drawing and expanding now count as short too; after a shrink or a recheck it still idles.

**Faults,** with 4,000 stand-ins, four real workers and 160 users: six faults of coordinators, two database crashes, two outages of the store, six faults of real workers, and 272 stand-ins lost or frozen.
All 5,562 failing seeds of 472 campaigns were listed exactly once. One audit wrongly said that a build was gone, probably because the store came back between a miss and the look for its mark. The mark is now looked for on both sides.
With that, and 10,000 stand-ins and 400 users, the same faults left no problem: 12,991 failing seeds of 1,096 campaigns, with 375 stand-ins lost or frozen.
An earlier run of that size had ended when the generator ran out of descriptors.

**A user with 20 campaigns seemed to get 40 times an equal share** in the 30 s after 400 users came at once. The load lets that user fill the farm first, and no lease is pre-empted, so three seconds of 10,000 cores make that figure.
It now says what was leased before anybody else had submitted. With 1,000 stand-ins and 40 users, in one run, that user had 731% of an equal share: 703% from before, and 28% since. The others had 76% to 93%, and in the next minute all had 94% to 107%.
So the scheduler was left alone. Draining every lease at once would still leave half a seed on each core, which is eight shares among 400.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

The database holds all state, and coordinators hold none. Each campaign has a lock, under which its results are recorded and its leases opened.
What a free core does next is chosen under no lock, from a snapshot. Only submissions, builds and tokens take the farm's own lock.
A few transactions serve all the workers that are waiting at a coordinator. They are answered only after those have committed, on a standby too if the database has a synchronous one.

A coordinator that freezes while it holds a lock is disconnected after 3 s. One that is computing keeps it, for up to a minute between statements.
A panic in a coordinator costs one request. A campaign whose failures cannot be grouped ends with an error, and keeps its rows.
