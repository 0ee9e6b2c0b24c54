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
