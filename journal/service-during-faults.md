# One check of service during faults

## The problem

About 55 of the store's 92 real bugs were outages or slowdowns, and hunts found almost none. The checks of service were written for the plans that had shown each bug.
One wanted two losses that began in the same microsecond: with the second 1 ms later, a store that acknowledged a third of its writes passed. Every rate and resource fault was an excuse.
And the clients had one shape: short values, in an open loop, read at once.

## The design

A system states its limits, and hands over its clients' operations once the run is over. The simulator does the rest (`reprise/sim/src/service`).

- **When the limits hold** is a question of sets, and not of kinds: can a few nodes explain every fault since the system was last well? Each fault on a link offers either end.
- **What is measured** is time, from the clients' side. A stop is a time in which they kept asking and nothing succeeded. A slowdown is the stretch in which bad time most outweighs good, so a node that is dropped and taken back again and again counts too.
- **Twins** are run only once a limit has been exceeded. Nearly all runs need none, so the check is on in every run, and not only in the sweep.

| Option | Why not |
|---|---|
| Only a twin with the node dead | It excuses a slow failover, since the twin is as slow. So stops are compared with a twin that has no fault. |
| Only a twin with no fault | On a full network any failover is slow. There the twin is the dead one. |
| Compare counts of answers | In an open loop, a store that answers everything a second late has the same count. |
| Fail only under most lucks | `proposer-waits-for-a-member-that-is-ahead` breaks the 4 s under 5 lucks of 64. The lucks go to the twins instead: the run must be worse than all three. |
| Record operations through `Clients` as they happen | Client programs print theirs, where there is no such handle. Every system has a history already. |

These five were reasoned, and not built.

A shape is a field of a burst, so every edit of a plan's time, and the shrinker's passes, apply to it unchanged. A closed loop is an open one whose busy clients skip their turn. That keeps arrivals keyed by time, and bounds a run's cost.

## What the clean store did

The first 150 core-seconds of the two new specialists gave 14 failures with 12 symptoms. Those of service were all real lapses. The question was which of them the store had promised against.

| What happened | Decision |
|---|---|
| All `renew`, `renewed`, `read` or `synced` messages of one node are lost or held. Service stops for up to the whole fault. | Not promised, and not checked before. No network does that. Losing all entries, heartbeats or seals is checked. |
| One node's reads take 25 ms, and writes wait for its checkpoints. | The protocol lets reads under four times `slow_ms` pass. |
| A failure while every disk is slow stops service for over 4 s. | Not promised: timeouts grow with the usual delays. On a thin network it is. |
| A narrow node stays, or stops service. One failure on a thin network stops it for up to 12 s. | Known before. Hunts now show them. |
| A lossy link or a slow processor keeps most commands slow. Equally slow processors change the chain. A slowdown lasts 5 to 7.5 s. | Open bugs, partly new. |

No simpler rule of health was found for those, and none was tried. They are ignored by symptom in the reference profile, and each has a plan in `chainkv/sim/known-bugs`.
Declared bugs would tell a second bug from them. But each is studied before every hunt, with variations of up to 1.5 million events, and each failure has three twins: by that estimate, minutes for eight. The zoo's hunts do not honour declarations either.
The price is that a new bug with one of those eight symptoms is listed as ignored. [They have since been declared](declaring-the-stores-bugs.md).

At first a symptom named the phase's last fault. One bug then had a symptom for each fault that came with it, and the shrinker could not drop that fault. It now names the subtlest.

## False alarms on the way

- A connection that was closed after its refusals had all been read counted as cut off.
- A stop was held to 5 s although the node had handed over: once because a later chain took it back, and once because the chain named an earlier process.
- Probes of a link's capacity counted as a flood of copies.
- An early refusal ended the run, and so hid the wrong answer that came with it. Such findings now wait until the end.

## What stayed

`single_fault.rs` is gone. `availability.rs` stays, since it knows who has a vote, and so holds after any number of faults. `excuses.rs` serves that and the counts of chain changes, which no client sees.
`pace.rs` serves `liveness` in runs with no fault, which have no twin.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

### When a run fails

The limits hold from the start of each fault until the next that is not a mere repeat within `slow_by`, as long as every fault since the system was last well can be put down to `faulty_nodes` nodes or their links.
A run that exceeds a limit is compared with its **twins**: the same plan, changed only from the first of those faults on, under three lucks.

| The run | Its twins have | It fails if that lasted |
|---|---|---|
| Stops | No such faults. Under a shortage on all nodes, the faulty nodes dead. | Over three times as long as in each twin |
| Stays slow | The faulty nodes dead | The same |
| Leaves a node out | No load after the faults | Longer than that and the limit together |

So delays or load that no system could bear give no finding. Nor does being slow while a node is simply dead, since that run is its own twin.
Twins follow from the plan, so a finding replays, shrinks and verifies like any other. They are in no trace,
and the statistic `twins` counts them. If the system panics in a twin, the run reports that panic, though its own trace does not show it.

A symptom names the subtlest of the faults, and says whether service stopped, stayed slow, or was only back late, within a third over the limit.

The specialists `one_failure`, `under_pressure` and `comebacks` make the plans that test this: a well cluster, steady load, and one long fault, of any kind and in any direction.

### Shapes of client

A burst with a `shape` has clients of its own. At each arrival, the next of them sends a pipeline, unless it still waits for its last.

```json
{ "at": "3s", "lasts": "10s", "rate": 20,
  "shape": { "clients": 4, "depth": 50, "keys": 100, "value_bytes": 60000, "writes_percent": 50, "node": 2, "reads_after": "0s" } }
```

| For | Give |
|---|---|
| Steady load in a closed loop | A `rate` above what the clients can be served at |
| One deep pipeline from each client | As many arrivals as `clients`, and a large `depth` |
| A client that sends all before it reads | `reads_after`, which counts from when all is sent |
| A slow reader | The fault `throttle_clients` |
| Idle connections | A `depth` of 0 |
| A store that starts full | One pipeline at `"0s"` that writes all `keys` |
| Pings, scans and the like | `others_percent` |
