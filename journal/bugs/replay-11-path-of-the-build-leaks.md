# replay-11: the build's path leaked into a run

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A node that read its first argument had other traces in other directories.

## Cause
Both runs of a seed got the same path, so no comparison noticed.

## Fix
A build's first argument is `build`, as it already was in the sandbox.

## Test
`a_run_cannot_tell_where_its_build_is_kept` in `reprise/driver/tests/supervision/os_shim.rs`.

## Cost, and what is left
Under an emulator, the emulator chooses that argument. `getauxval` still gives the user's ID.
