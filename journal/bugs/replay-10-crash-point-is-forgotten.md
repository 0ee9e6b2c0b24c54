# replay-10: a second crash point cancelled the first

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A power loss that waited for a sync never struck.

## Cause
A process had one place for an awaited call, and lost it at a restart.

## Fix
Kills wait in a list of the device's, as aimed I/O errors do.

## Test
`a_kill_waits_for_its_call_beside_another_and_through_a_restart` in `reprise/sim/tests/sim/real_host.rs`.

## Cost, and what is left
None.
