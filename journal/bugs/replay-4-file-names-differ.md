# replay-4: the simulated disk took names that the real one refuses

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
`wal/0001` and a name of 300 bytes worked only in simulation. The real host followed `../x` out of its directory.

## Cause
Neither host checked names.

## Fix
Both call `check_file_name`.

## Test
`names_that_a_real_directory_refuses_are_refused` in `reprise/sim/tests/sim/real_host.rs`.

## Cost, and what is left
A system that used such names in simulation must change them.
