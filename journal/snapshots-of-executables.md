# Snapshots of executables

**Problem.** A hunt of executables was to be five times cheaper, and [was 2.5](cost-of-executables.md). The programs' own code is most of what is left, so only running less of it can help.
The guess was that most of a short run is the first start. **It was wrong.**

## Where a short run goes

Percent of the CPU of one guided hunt each, on a machine loaded twice over. A temporary patch read the clock between events.
*First start* ends 0.8 s after readiness, when faults usually begin. *Restarts* are the first second of each later life.

| System | Runs | ms a run | First start | Restarts | Other faults | Calm | Most that a snapshot can gain |
|---|--:|--:|--:|--:|--:|--:|--:|
| Valkey Sentinel | 38 | 398 | 52 | 15 | 23 | 10 | 2.1 |
| Python asyncio | 33 | 473 | 35 | 53 | 8 | 4 | 1.5 |
| MariaDB | 34 | 725 | 31 | 52 | 14 | 4 | 1.4 |
| PostgreSQL | 23 | 767 | 29 | 31 | 22 | 18 | 1.4 |
| Redis | 111 | 132 | 28 | 41 | 25 | 6 | 1.4 |
| etcd | 28 | 1,223 | 22 | 20 | 40 | 17 | 1.3 |
| Node | 18 | 1,046 | 19 | 34 | 30 | 17 | 1.2 |
| MongoDB 8 | 11 | 9,802 | 19 | 7 | 41 | 32 | 1.2 |

A short run restarts nodes two to nine times on average. Those starts cannot be shared: each has its own clock, random bytes and disk from its first system calls on.

## Designs

| Option | Verdict |
|---|---|
| `fork` | The farm's sandbox forbids it. |
| Copy the simulator's heap too | Not built. The world, the checks and the search's watchers all hold parts of the plan, which would have to be swapped. |
| **Run the simulator from zero, and skip only the programs** | Built, measured, and removed again. |

The last is the commit "Serve the starts of short runs from snapshots". The first run tapes each exit of a program and each read of its memory, and saves its pages when the start is over.
A later run feeds the tape to the simulated kernel, and then puts the pages back. It needs no new system call, and knows nothing of plans. All that goes into a program is hashed, so a run that strays from the tape is noticed, and made again from zero.
Only the search's process uses tapes, so failures and corpus plans are run from zero elsewhere. Eight new plans in a row share their settings, and their luck up to 0.8 s.

Guided hunts of 70 core-seconds, side by side, once each, with different plans. Both shared settings and luck, so this is the gain of the snapshots alone. No corpus plan differed when it was run from zero.

| System | Runs from zero | With snapshots | Gain |
|---|--:|--:|--:|
| Python asyncio | 102 | 142 | 1.39 |
| MariaDB | 104 | 123 | 1.19 |

A shorter trial of Valkey Sentinel gave 0.93, but the hunt with snapshots also paid for confirming a failure.

It was removed because it is unfinished, and may lose more than it gains. The search would try an eighth as many settings, and its specialists in settings would lose their point. That loss was not measured.
It does not serve systems with ready-made clients, whose load begins at once. It was not run in the sandbox, and has no tests.
It should pay for a system whose set-up is most of a run, as when each run installs a database.
