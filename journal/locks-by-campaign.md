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
- **Numbers** came from one counter. Jobs and tallies are now numbered within their campaign, and a lease's number is random.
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

FIGURES
