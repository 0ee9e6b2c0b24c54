# executables-26: a program that used a third of its machine's memory failed, and not the same way each time

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

Using 3,000 MiB for a moment was a `memory` finding on a machine that claims 8 GiB. At 2,600 MiB, replays of one plan differed.

## Cause

The only limit was the watchdog's, which sampled the whole simulator's resident size every 100 ms of real time.

## Fix

The simulation counts each process's pages that are not all zeros, whenever it has mapped another 128 MiB and each simulated second. Over 8 GiB is
`memory`. A farm allows a build 4 GiB, so the simulator holds at most 3. Calling everything past that `unsupported` would have lost every leak. So it drops
pages that look leaked and goes on counting them, and the run is `unsupported` only if they are used again. The watchdog remains for a mapping that is
filled between two counts, and its verdict is that same `unsupported`.

## Test

`a_program_that_uses_less_memory_than_its_machine_has_is_not_blamed` in `reprise/cli/tests/executables/verdicts.rs`. The test of a leak in `main.rs` is unchanged.

## Cost

A leak must fill 8 GiB before it is a finding, where 2.5 was enough, and the simulator may hold 3.6 GiB. A leak of zeros, or one inside a single huge mapping
that is filled at once, is `unsupported`, at an event that can vary. Crash reports have the new cause `capacity`.

**Review.** A sparse 6 GiB, a fork of 1.2 GiB, a `realloc` up to 2 GiB and refilling after `MADV_DONTNEED` ran as on Linux. But filling and freeing 1.5 GiB eight times was stopped as a hang, on a busy
machine: time passed only when the count grew, so all rounds were one event. Now it also passes after each large mapping.
Test: `time_passes_whenever_a_program_fills_much_memory_although_it_freed_as_much`. And 9.4 GiB given back with `MADV_FREE` was a `memory` finding. A process
that has held 256 MiB now loses such pages at once, as Linux may make it; test: `a_large_process_does_not_hold_what_it_has_freed_lazily`.
