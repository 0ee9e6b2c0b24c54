# review-176: an executable's loop of tail calls, or of `longjmp`, had another symptom on each replay

Found by a review of the fixes that followed the audit.

## How it showed
Five replays of one seed named both of two functions that call each other in tail position. With a loop made by `longjmp`, they named `main` and a function that it calls.

## Cause
[tester-31](tester-31-hang-symptom-varies.md) names the innermost function that does not return. In these loops none does, so that was wherever the watchdog stopped the thread.

## Fix
The instructions on the loop's direct jumps are followed, and it goes by the first of their functions' names. If a later call overwrites the trap in a return address, that function was left by a jump, and the search goes on in its caller.

## Test
`a_loop_of_tail_calls_or_of_long_jumps_has_one_name_wherever_it_is_stopped` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost
Such findings can get new IDs.

**Review.** A ring of three conditional tail calls, and a loop that throws a C++ exception, each kept one name over three replays. The latter is named after the function that throws. Tail calls through pointers did not keep one until [review-245](review-tester-245-indirect-tail-calls.md).
