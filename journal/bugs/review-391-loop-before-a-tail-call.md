# review-391: a loop before a tail call through a pointer could not be interrupted

## How it showed
At ce98b6ef a correct C program at a fixed address was `unsupported`, which bba2e3ed runs. It computes in short instructions until another thread sets a flag, and then calls through a pointer. Found by the reviewer of review-223.

## Cause
The fix of [review-223](review-machine-223-computed-label.md) suspected such a function of hiding labels, and let no jump cover two of its instructions. A site can trap instead, but a count of turns cannot, so the loop got none.

## Fix
Counts of turns follow the rule of bba2e3ed again. Only sites followed the wider one, until [review-476](review-476-loops-trap-at-each-turn.md).

## Test
`a_loop_that_works_until_a_flag_is_set_ends_however_it_is_laid_out` in `reprise/linux/tests/linux/failures.rs`, which now also runs at a fixed address, with the loop `before_a_tail_call`.

## Cost
The jump to a count can cover a computed label again, as at bba2e3ed. That is a part of review-223, which stays open.

**Review.** The original case holds, and the new loop fails without the fix. `label_at_a_branch` became an expected failure, and fails at bba2e3ed too.
The wider rule for sites still hit compiled code at a fixed address (review-476). A loop before a tail call trapped at each turn, and traps cost simulated time, so 200,000 turns took over 8 s.
A correct program missed its deadline, and one that aborts after the loop passed. bba2e3ed is right about both.
