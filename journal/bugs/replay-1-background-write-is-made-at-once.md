# replay-1: the simulated `write_and_sync` wrote at once

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A log that appends at `size()` lost confirmed records in 20 of 20 real runs, and in no simulated one.

## Cause
The real host writes on another thread. The simulator wrote inside the call, so writes were never late, reordered, or lost with their process.

## Fix
In 30% of processes, by luck, each such write is an event of its own, at a drawn moment before its sync ends. It is dropped if the process dies first. The sync's end is drawn as before, so plans keep most of their timing.

Making the real host wait instead would have undone the purpose of the call. A setting that saved plans lack would have kept hand-written plans kind.

## Test
`a_background_write_may_be_made_after_the_handlers_next_call` in `reprise/sim/tests/sim/real_host.rs`.

## Cost, and what is left
One more event for each late write. Traces of systems that use the call change. A blocking call in a later handler never sees a write that is still pending.
