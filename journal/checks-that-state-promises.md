# Checks that state promises, and a deadline that follows progress

## The problem

Four edits that each changed one timing constant, and broke no promise, failed a hunt within 44 seeds. The
checks that fired held copies of the store's constants, or modelled what each node had heard. They had been
written to kill mutants. Two plans also failed the fixed 40 s deadline while the store was steadily copying
or reading back, and one hunt listed them together with a real livelock.

## What was done

A check must now state something that a client or an operator was promised. About 3,000 lines of checks and
their tests went, and the bounds on buffers became assertions in the store. At `b9483d6` the four edits pass
300 seeds each, and `reprise zoo --check` still proved every planted bug.

Three checks that could have stayed went too: the counts of messages and syncs that a write may cost, and
the rules that a checkpoint or a log file must not come early. Nobody was promised those. The store's write
path was changed within the hour, and would have broken the first.

## The deadline

| Option | Why not |
|---|---|
| Scale the calm by the size of the data | It needs a model of the store's speed, which is another copy of the store. |
| Pass any run that is still progressing at the deadline | The run would end without the final checks on a whole chain, and a copy that fails at 90% would pass. |
| Postpone the deadline while there is progress | Chosen. |

`System::last_progress` is general, and defaults to no postponement. The run goes on until half of the calm has
passed with no progress, and for at most a hundred calms. The window is relative because shrinking and guided
search shorten the calm.

Progress has to be something that cannot repeat, or a livelock would count. In chainkv it is a goal of the check
that is met, or a node whose status shows a new high-water mark of applied index and snapshot bytes. The index is
capped at the log's length when faults stopped, because the check's own retries make the log grow for ever.

## Profiles far from the reference

Six profiles guard against false alarms. At `9849655`, 3,000 new seeds of each raised none. Of 3,000
reference seeds with no fault and no planned stop, one changed its chain; the check did not judge it, and its cause was not traced. Guided search on `slow-links` did: with 60 ms
links a write takes 480 ms, and the reference profile's shortest `request_timeout_ms` is 500. No store could meet
that, so the profile now keeps that setting above 4 s. `liveness` still cannot tell settings that are impossible
from a store that is broken.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

**The recovery deadline** is the end of the calm. Progress postpones the deadline, so a long, steady copy passes, while a copy that keeps starting again fails.
So does applying a burst that the store logged before it could know that it was overloaded. A command whose messages and disk reads alone would outlast `request_timeout_ms` need only be answered;
keys are read back singly if four would not fit.

**Damage.** The simulator may damage any two nodes' disks in one run. It may wipe or roll back any others while one replica is intact, and wipe the last one too unless a node holds an old disk and fewer than three are then empty. The store must stay correct. It must recover too, as long as a member of the last chain is intact:
by itself, or on an order to recover if three disks may be blank at once. With none intact, or with all five blank, it may stop, but every node must run and give its status.

**Hints.** The store tells the checks where in its log each operation took effect. The checks use that only as a first guess, and verify it.
If the search for another order runs out of its budget, the run is `unsupported`: neither a pass nor a bug.

**The runbook.** Plans schedule these operator's steps among their faults. They run the code of the real commands.

| Step | What the operator does |
|---|---|
| `restart` | Waits until `status` exits with 0, and stops the node with SIGTERM. |
| `restart_all`, `replace` | Stops all five with SIGTERM; starts the node on an empty directory. |
| `recover` | Waits until the node reports a wait, and runs `recover`. Nodes that it cannot reach are left out, even if they run, and its history is kept. |
| `recover_from_one` | Empties the other four directories first. |
| `backup`, `restore` | As the manual says. |

A restore may lose writes, and so may a `recover` that shows no intact replica or gives a history up. Each lineage must then be linearizable by itself, with the writes that it has inherited. It may answer without an earlier write
only if such a recovery dropped that. `durability` and `agreement` pause until all five have served in one chain. A machine that a spare has replaced is held to `agreement`, `lease` and `membership` like any other.

**Forced recovery.** In a quarter of reference seeds, another operator forces recovery with three nodes whose disks are sound, whenever most of the chain's processes are gone. In `forced-recovery.toml` it does so at any time.
That may lose nothing. The store must recover from it. Once faults have stopped, the operator applies the remedy of the wait that all five nodes report,
but only in the documented cases. So a store that waits in any other case, or does not say that it waits, fails `liveness`. The operator chooses a history at most once.
Time limits lapse when a node accepts an order, and apply again once all five have served in one chain.
While a recovery is unfinished, `durability` lets a blank member give up its copy for another lineage, unless it is the last intact one.

**The workload.** Clients speak the Redis protocol to any node, pipeline their commands, time out and reconnect. They use registers
(`r7`), counters (`c3`) and accounts (`a12`). Some seeds add transactions, retries of transfers and transactions by ID, scans, planned restarts, or a backup and restore. Short runs add clients of other shapes.
