# Where the time goes

## The question, written before the cluster was started

The main job at full size is one default hunt on 1,000 one-core workers: a new build goes in, and shrunk findings come out.
How long does that take beside the least that the machines could need, and what do the workers wait for?
One machine cannot say, because a build's delivery, the coordinators' load and the last findings' shrinking all grow with the number of workers.

## What ran

The programs were 9fe8da5a's. There were 1,000 workers of one core, each with its own cache of builds, on 250 virtual AMD EPYC machines of four cores.
So the coordinators saw the brief's full size, but four workers shared each kernel and link. A thousand separate machines would have cost twice as much, nearly all of it in starting them.
Two coordinators and PostgreSQL had eight cores each, with no standby, and builds were kept in the database. Round trips took 2 ms, through tunnels that use the machines' cores.

Each job was `reprise hunt --farm URL --build BUILD`, with the default 40 s of search, from an empty state directory. Each ran once, and the cluster cost 208 core-hours. Compiling is not included.

- **One bug:** the store with `rank-by-length`, on a farm that had never seen a build. It made 1,867 seeds and 421,802 short runs. 1,395 failed, and there were 35 findings.
- **A flood:** that bug with `lease-ignores-suspension` and `synced-of-old-epoch`, straight afterwards. It made 2,138 seeds and 312,845 short runs. 6,659 failed, and there were 30 findings.

`scripts/account/record.py` sampled every machine and the table of leases twice a second, and `scripts/account/table.py` made these figures.

## The table

| | One bug | A flood |
|---|--:|--:|
| **From the command to its exit** | **191 s** | **197 s** |
| **The limit** | **38 s** | **36 s** |
| The hunt's own CPU time, in core-seconds; of that, shrinking | 36,215; 2,105 | 33,910; 2,044 |
| *Seconds until half of the workers, 90% and the last* | | |
| Had a lease | 7, 23, 24 | 7, 16, 17 |
| Had the build | 20, 26, 27 | 19, 21, 22 |
| Had ended their search | 59, 64, 176 | 54, 57, 106 |
| Had ended all work, with shrinking and diagrams | 60, 118, 199 | 57, 145, 199 |
| **The long tail:** from 90% of the searches to the exit | **127 s** | **140 s** |
| *The workers' cores, until 90% had ended their search* | | |
| Computing | 51% | 55% |
| In the kernel, other than for interrupts | 7.5% | 6.2% |
| Sending and receiving, in interrupts | 0.5% | 0.5% |
| On disk | 0.0% | 0.0% |
| Waiting with no lease: for the upload, behind the first downloads, or done | 21% | 19% |
| Waiting for the build, with a lease | 15% | 14% |
| Waiting while lent to a shrinker | 2.1% | 1.8% |
| Waiting within a lease of their own | 1.5% | 1.7% |
| Taken by the host | 1.7% | 1.7% |
| *In the long tail:* waiting with no lease | 94% | 94% |
| Workers with any lease after the 70th second, on average | 28 | 23 |

The limit is the hunt's CPU time over 1,000 cores, and 2 s to deliver the build. Those 2 s assume that workers pass on its 16 MB in ten doublings, at 100 MB/s.
It takes the runs' cost as given. By the roofline of a run, which is 2.3 times cheaper with today's store, the same search would need about 18 s.

Over both hunts, at one coordinator, a worker's exchange typically took 63 to 125 ms, and the slowest 1% took over a second. A chunk of a build typically took under 2 ms, and the slowest 1% over half a second.
Diagrams are drawn after the hunt has exited, which is why the last worker ends later than it. The tunnels and the recorder are among the 4% of the cores that stay busy in the tail.

## Why the last ones were last

**They had more work, and could not share it.** No lease expired, no worker logged a fault, and all machines had the same processor. Neither the coordinators nor the database used three of their eight cores at any stage.

1. **Shrinking is two thirds of the wait, and 6% of the CPU time.** A shrinker may borrow seven cores, however many are idle. A worker typically spent 7 to 19 s on shrinking, but the slowest held it for 85 and 151 s.
   Lent cores also waited for about 3,000 core-seconds in each hunt, which is more than all shrinking used. In the first hunt, the last shrink did not begin until 103 s or later.
2. **A few leases of the search outlast its 40 s by minutes.** One worker still held short runs at 176 s, and one held seeds at 106 s. The hunts' counts grew by only ten short runs in that time.
   We did not trace what those leases were doing. The slowest single run took 13 s, so it is probably the examination of a failure against the declared bugs.
3. **The first run begins after 19 s.** Hashing and uploading take 6 s. Then two coordinators send 16 GB, at 0.45 GB/s each, and a quarter of the workers get no lease until the first downloads end.
   The second build differed from the first by two small patches, yet each worker fetched 14.5 of its 16.3 MB again. Most of a build is debug information, which an edit probably shifts throughout.

## What follows

The machines mostly waited, so the order of work is coordination first, and the cost of a run second.

| Change | What it could save, by this table |
|---|--:|
| Give the verdict before shrinking, and let a shrinker use every idle core | Up to 120 s |
| End a lease of the search when the search's time is up | Up to 110 s, once the tail above is gone |
| Send debug information only to a worker that meets a crash, or let workers pass builds on | About 12 s |
| Make a run cheaper | Up to 20 s, or twice the search |

The first hunt also shows the list's other cost. One planted bug and the store's own gave 19 new findings, and "no whole chain forms", which the clean store has too, was the commonest failure, with 643 runs.

## What failed

The first account added up each worker's tree of processes. It lost two thirds of the builds' CPU time, and some rows were negative, since a build that ends without being waited for takes its time with it.
The table uses each machine's own counters, and the trees only to share out a machine's idle time among its workers.

# The same job after the round's changes

## The question, written before the cluster was started

Since the first table, a standing search stays on its cores, declared bugs are replayed only when a failure has their symptom, a shrink is cheaper, and cores share features.
Is the long tail of a hunt on 1,000 workers gone, and what do the workers wait for now? One machine cannot say, for the reasons above. We use the same machines and the same two jobs, once each.
