# replay-8: the machine's lack of memory was blamed on the system

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
Under `ulimit -v`, a run that took 600 MiB was an abort, with status 1.

## Cause
The allocator passed the C library's null on.

## Fix
The run's own limit is applied first, so a null after that is the machine's. The run is then `unsupported`, and says so.

## Test
`memory_that_the_machine_refuses_is_no_bug` in `reprise/driver/tests/supervision/os_shim.rs`.

## Cost, and what is left
None.
