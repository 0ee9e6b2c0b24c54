# replay-3: `Instant` stood still across disk calls

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A correct node found its lease valid after a sync of 3 s.

## Cause
The shim's clocks moved only at the next call to `Host`.

## Fix
The drive gets a copy of the clocks' course, `Dials`, and moves the shim on whenever a call has waited. That serves jobs and engines under `CrashTest` too.

## Test
`the_clocks_move_while_a_disk_call_waits` in `reprise/driver/tests/supervision/os_shim.rs`.

## Cost, and what is left
Nothing for systems that forbid OS calls.
