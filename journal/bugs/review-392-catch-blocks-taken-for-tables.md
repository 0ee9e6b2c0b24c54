# review-392: `catch` blocks were taken for tables

## How it showed
At ce98b6ef, in C++ at a fixed address, a race in a `catch` block passed 30 seeds, of which bba2e3ed fails 12. A correct wait there was `unsupported`. Found by the reviewer of review-222.

## Cause
The same rule as in [review-390](review-390-cold-cases-taken-for-tables.md). No jump leads to where an exception lands, and at a fixed address the target of every branch counts as named,
since the decoder keeps it in the field of a displacement.

## Fix
That rule is gone. Branch targets still count as named, as at bba2e3ed. Inside a function that could still make a site trap, until [review-476](review-476-loops-trap-at-each-turn.md).

## Test
`a_loop_that_works_until_a_flag_is_set_ends_however_it_is_laid_out` in `reprise/linux/tests/linux/failures.rs`, which now also runs at a fixed address, with the loop `where_an_exception_lands`.

## Cost
That of review-390.

**Review.** The original case holds, and the new loop fails without the fix. Races in a `catch` block and in a destructor that runs during unwinding were found in programs from GCC, Clang and Rust at a fixed address.
That branch targets count as named was not harmless, since the traps that it causes cost simulated time (review-476).
