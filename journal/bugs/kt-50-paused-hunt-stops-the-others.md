# kt-50: a frozen hunt stopped the others again

Found by the audit's script tester-38, at 38dd6d1f.

## How it showed
A hunt exited with 2 after two minutes, if SIGSTOP had fallen inside a save of another.

## Cause
The [earlier fix](tester-38-paused-hunt-stops-the-others.md) had been deleted as a simplification.

## Fix
It is back, in `state/holder.rs`. A holder is now matched by device and inode, so a relative or linked state directory works too.

## Test
`a_hunt_that_is_frozen_inside_a_save_lets_another_go_on_and_stays_frozen`.

## Cost, and what is left
A frozen hunt may run for the length of one save. Another user's process, or one in another namespace or a frozen control group, still gives the error.
