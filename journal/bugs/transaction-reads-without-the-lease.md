# A transaction read under `LEASE` though there was no lease

**Found by** a later outside check of the store.

**How it showed.** With clocks too far apart, `GET` got `NOLEASE`, and the same `GET` inside `MULTI` was answered.

**Cause.** A transaction reads in the log, where no lease is checked. Its values were therefore current, but the promised refusal was missing.

**Fix.** Under `LEASE`, a transaction that only reads is preceded by a [probe](local-command-succeeds-after-unknown.md) to the tail. If that is refused, `EXEC` gets `NOLEASE`.

**Tried first.** Refusing every transaction that has a read. That fails payments for a clock's fault, and the checks of both simulated and real clusters forbid `NOLEASE` for a write. So one with a write or an ID is served as before.

**Cost.** One more round trip for such a transaction, within the same timeout.

**Tests.** `a_transaction_of_lease_reads_is_refused_while_clocks_differ`, in `chainkv/fuzz/tests/hostile/preconditions.rs`. On real processes, `lease_reads_are_served_only_within_the_bound_on_skew_and_are_never_stale` now demands the same.
