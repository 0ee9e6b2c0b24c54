# An ignored refusal let the store's unchecked history pass

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** By reading. With "refused write took effect" ignored, a history that was too hard to check no longer counted as `unsupported`.

**Cause.** The proof from the logs took the place of the checker's doubt before the plan's filter was asked.

**Fix.** The doubt stays if the proof is ignored.

**Test.** `it_does_so_among_more_increments_of_unknown_outcome_than_a_search_can_order` in `chainkv/sim/tests/checks/firing/linearizability.rs`.
