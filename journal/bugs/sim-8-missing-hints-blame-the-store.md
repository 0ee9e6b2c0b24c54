# SIM-8: without a hint, a correct store was accused of dirty and stale reads

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** With one `emit!` removed, 10 of 12 reference seeds failed as `linearizability`, under the symptoms of proved violations.

**Cause.** A search that ran out of budget was reported like one that had ruled out every order.

**Fix.** It is `unsupported`, with the symptom "history too hard", and is reported only after every other check has passed.

**Test.** `a_history_too_hard_to_check_without_hints_is_neither_passed_nor_blamed` in `chainkv/sim/tests/checks/hints.rs`.

**Cost.** A real violation that the search cannot prove now ends a hunt with status 2, and not 1.

**Review.** With the fix undone, the test fails with "stale read". The check of executables' histories already tells a search that ran out from a proof.
The register clients' check does not need to, since their values are unique.
