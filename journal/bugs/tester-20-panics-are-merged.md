# tester-20: different panics in one function were one finding

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

Twelve panics gave six findings. Any two `unwrap`s in a function merged, and so did messages that differed only in what is blanked out.

## Cause

The symptom had the function and a blanked message, and left out the line so as to outlast edits.

## Fix

The symptom ends in a *site*: a hash of the code at the panic's line, without layout or comments, and of its rank among identical lines in
the function and among the calls in its line. A build now reports the column. A recorded symptom with no site stands for every site in its
function, so earlier findings still replay and verify.

## Test

`driver/tests/supervision/crashes.rs`: `each_panic_in_a_function_has_a_symptom_of_its_own`.

## Cost

An edit of the panicking code itself makes a new finding. An earlier version's ID stays with the panic that its plan shows, and any other that
it had merged is new. Messages that pass through one `panic!` are still told apart only by their blanked first line.

**Review.** Ten panics, among them two on one line, in closures and in indexing, gave ten findings. Panics that an earlier version had merged stopped every hunt: see [review-tester-1](review-tester-1-merged-panics-stop-hunts.md).
