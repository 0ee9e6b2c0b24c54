# review-390: the cold cases of a `switch` were taken for a table

## How it showed
At ce98b6ef, in C at a fixed address, a race in such a case passed 30 seeds, of which bba2e3ed fails 27. A correct wait there was `unsupported`, and an `rdrand` ran for real. Found by the reviewer of review-222.

## Cause
The fix of [review-222](review-machine-222-table-inside-a-function.md) took unreached code for a table if anything named it and its function had no computed jump.
GCC makes a function of the cold cases, and the jump stays in the other part.

## Fix
That rule is gone. The rule for bytes that do not read as code could have hit compiled code too, since a function may end in a branch before `__builtin_unreachable`, and one odd instruction
counted against all the cases beside it. It now takes only the stretch that has the odd instruction, or a last one with no way out at all.

## Test
`a_loop_that_works_until_a_flag_is_set_ends_however_it_is_laid_out` in `reprise/linux/tests/linux/failures.rs`, which now also runs at a fixed address, with the loop `in_a_cold_case`.

## Cost
A table that reads as code and is used only through a pointer is rewritten again, as at bba2e3ed. That is a part of review-222, which stays open.

**Review.** The rewritten code of some 1,300 installed programs and libraries, and of test programs in C, C++, Go and Rust, was compared with that of bba2e3ed. No place that was rewritten then is left alone now, whereas ce98b6ef left 260 in Python alone.
The original case holds, and the new loop fails without the fix. The test of tables is weaker, as the cost says: three cases became expected failures. They fail at bba2e3ed too, as do the three that now pass.
