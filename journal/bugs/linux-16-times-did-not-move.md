# linux-16: a directory's time never moved

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
Making, moving and removing names left it alone. `O_TRUNC` of an empty file, and mapped stores, left a file's alone.

## Cause
Those calls did not set it.

## Fix
They do.

## Test
`reprise/linux/tests/linux/random_calls.rs`, which sets times back and sees which calls move them.

## Cost, and what is left
None.
