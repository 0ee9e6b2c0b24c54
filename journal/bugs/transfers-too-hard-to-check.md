# Wrong transfers were "history too hard", and not a violation

Found by the zoo's check.

## How it showed
With a planted bug in transfer IDs and 20 busy clients, 13 of 16 lucks of two plans ended as `unsupported`. That was never a pass, but it named no bug.

## Cause
A transfer's reply settles no balance, so the checker's cheap proofs do not apply, and its search must try nearly every order.

## Fix
When the search gives up, `checks/ledger.rs` looks for two things that no order allows: attempts with one ID that disagree, and a balance outside what the
payments before it and during it could leave. Any other history is still `unsupported`.

## Test
`wrong_transfers_are_a_violation_although_there_are_too_many_at_once_to_search`, in chainkv-sim's `checks`. Its unit tests refute none of 500 correct histories.

## Cost
None for a run that passes.

**Review.** With the proofs turned off, the test fails: its run is `unsupported`. The proofs were also read for a correct history that they would refute, and none was found.
