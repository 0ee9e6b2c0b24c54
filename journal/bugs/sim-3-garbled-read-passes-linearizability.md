# SIM-3: with `--properties linearizability`, a store that returned garbage passed

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** Reads returned bytes that nobody wrote. All 12 seeds failed as `replies`, and all passed when only `linearizability` was reported.

**Cause.** The model cannot express such a value, so the read entered the history as unanswered.

**Fix.** A value that nobody wrote, or an answer of the wrong shape, is reported under `linearizability` when `replies` is not reported.

**Test.** `replies_catches_a_value_with_a_damaged_byte` in `chainkv/sim/tests/checks/firing/replies.rs`, which now also runs with that one property.

**Cost.** None.

**Review.** An answer that was not the Redis protocol at all still passed. It is now reported in the same way, and
`an_answer_that_is_not_the_protocol_breaks_linearizability_too` failed before.
