# Judging a node by comparison with the others

## The problem

The store's liveness logic had grown one case at a time, and failed in both directions.

- It dropped healthy nodes. A long lookup was taken for a stuck disk (157 chain changes with no fault), and when
  every checkpoint was slow, the first member to fill its memory was dropped (14 of 100 seeds of one story).
- It kept sick ones. A disk with syncs of under 2 s stayed, and set the pace of all writes.

Each rule compared a time with a constant, and a constant cannot tell one slow node from an overloaded cluster.

New checks came first. On the old logic, a member with 400 ms syncs stayed for all 12 s of its fault, with every
second below 80% of the offered load; a disk that slowed by steps kept a client waiting 5.9 s; and a plan with no
fault changed the chain 12 times. With the new logic those are 2 degraded seconds, 2.1 s, and none.

## The rule

A new chain helps only if it leaves the trouble behind. So a node is slow if one of its delays is over four times
the third best of the five, plus a floor, for two seconds. The same comparison serves for syncs, round trips and
checkpoint steps. Each node judges itself and says so in its heartbeats, so the hysteresis lives in one place.

| Choice | Alternatives, and why not |
|---|---|
| Sample once a tick, and require 2 s of slow samples | A median weighted by time spent syncing: by arithmetic, a few syncs from the tail of the distribution would fill half of its window. |
| Time round trips by echoing clocks in heartbeats | Pings would add about a quarter to an idle cluster's messages, and so to every seed's cost. |
| Take a node's second longest round trip | The longest blames everyone for one bad peer. The second shortest misses loss, which delays only the busy connections. The price is that two bad links hide each other. |
| Use the latest round trip, unsmoothed | A moving average would turn one pause of a second into four slow seconds. |
| Sync an empty batch to test an idle or doubtful disk | Timing lookups cannot separate much work from a stuck disk. The price is that a disk which is slow only to read went unnoticed, until `6c12ccd` compared the members' lookups for writes too. |
| Compare a checkpoint's stopped step with the others' longest | Comparing who is congested blames whoever is a little slower in a bulk load. |

These alternatives were rejected by reasoning, and were not built.

## Cold reads

The collapse had a second cause. A request of 512 cold keys took longer than its timeout, so its answer was always
wasted. The tail now cuts a request to the number of keys that it has lately looked up in an eighth of the
timeout, and the gateway asks again for the rest. A fixed cut would have multiplied round trips on quick disks.

Guided search found a third, which is still open. A gateway serves its queue in order, so with one lane, a backlog,
and writes that take over half of the timeout, each write sets out too late and none is confirmed. Sending the newest
first after a timeout was built and dropped: the plan still failed, and another overload lost a fifth of its goodput.

In the simulator, writes offered at about 2, 4 and 8 times what slow checkpoints allow succeeded at 295, 296 and 219 a
second, with no chain change.

## On real machines

One run at `381d040`, on five machines of 4 cores, at 60,000 operations a second on 12 million keys. With 20 ms of
delay and 5% loss on one node for a minute, the node stayed, and no second fell below 54,000; the p99 rose to 320 ms.
A disk held to 200 operations a second was at first barely slower than the limit, and was dropped after about 6 s.
Throughput was under 80% for 2 s, and the node rejoined 5 s after the limit was lifted.

## Wrong guesses

- A floor of eight keys a lookup seemed harmless. With 64 KiB values it was too many, and guided search found that
  within minutes (`cold-read-cut-too-little`, once in the zoo).
- The old code forgot a sync's time after 10 s, and probing seemed to make that needless. But when most disks had
  stalled, none stood out, none was probed, and every wait stayed long (`zoo/long-sync-is-never-forgotten`).
- Probation first counted slow and quick time alike, so a disk that was slow for 3 s in every 8 kept rejoining. The
  table test showed it. Slow time now counts double.
- A node had been dropped during a bulk load with 900 MiB of memory. The simulator shows a cause
  (`zoo/overload-drops-a-member`), but four loads on real machines did not make `355af21` drop a node, so it is not
  proved to be the cause. The new code kept its chain through 70 s of overload in 900 MiB.
