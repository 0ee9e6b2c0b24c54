# replay-5: a simulated handle recovered from a failed sync

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A node that retried through one handle was live only in simulation.

## Cause
The real handle keeps its error, and the simulated one did not.

## Fix
The drive remembers which handles of the flat directory have had a sync fail, in the foreground or the background. Executables' files behave as Linux's, as before.

## Test
`a_handle_whose_sync_has_failed_fails_every_later_one` in `reprise/sim/tests/sim/real_host.rs`. `after_a_failed_sync_the_cache_shows_bytes_that_only_rewriting_can_save` now rewrites through a second handle.

## Cost, and what is left
No cost. This fix [missed background syncs and other open handles](failed-sync-spares-open-handles.md).
