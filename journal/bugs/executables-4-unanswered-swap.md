# executables-4: a linearizable history was called impossible

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

`write k a` and `swap k a b` both timed out, a read gave `b`, and the verdict was `impossible reply`.

## Cause

Unanswered calls whose values nobody saw are left out, although an unanswered swap that is kept may need such a value.

## Fix

The value that a kept swap expects counts as seen, through any number of swaps.

## Test

`an_unanswered_swap_may_build_on_unanswered_calls_whose_values_nobody_saw` in `reprise/programs/src/checks/history.rs`.

## Cost

None.

**Review.** Read against chains of unanswered swaps, deletes and writes of several keys. Nothing was found.
