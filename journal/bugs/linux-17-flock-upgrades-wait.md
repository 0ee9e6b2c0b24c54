# linux-17: two upgrades of a shared `flock` waited for each other

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
Both waited for ever, where on Linux both succeed.

## Cause
The lock was converted in one step, as `fcntl` does it.

## Fix
`flock` gives up a lock of the other kind first.

## Test
The suite `lock_upgrades` in `reprise/linux/tests/linux/programs/conformance.c`, which is compared with real Linux.

## Cost, and what is left
None.
