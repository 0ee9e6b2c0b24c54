# `fixed`, for a check that was weakened or no longer reached

**Found by** the outside check of the changes to verdicts.

**How it showed.** In a Rust system, loosening an `always!`, returning before it, or weakening the `Promises` gave `fixed`.

**Cause.** The catalog had only each assertion's name, and a Rust system states its promises only as it runs.

**Fix.** The catalog has each condition's text. An outcome names the assertions that held, and the terms that the kit checked. One that 20 runs of the old build name, and none of the new, makes the verdict `inconclusive`.
Line coverage was rejected on paper, since the optimiser removes an assertion that a true fix makes provable. So was a probe for each assertion, which would change every seed's plan.

**Cost, and what is left.** A call for each `always!` in simulation, which was not timed. A true fix is `inconclusive` if it edits the condition, or leaves no run that reaches an assertion which used to hold.
A condition can still be weakened through a function that it calls. A system's own checks are covered only if they call `note_check`.

**Test.** `changing_the_broken_assertions_condition_is_no_fix`, `a_check_that_runs_no_longer_make_proves_no_fix` and `a_run_names_the_terms_that_it_checked_and_the_assertions_that_held`.
`known_issue_a_looser_limit_within_a_check_is_no_fix` is expected to fail.
