# A transaction read under `LEASE` though there was no lease

**Found by** a later outside check of the store.

**How it showed.** With clocks too far apart, `GET` got `NOLEASE`, and the same `GET` inside `MULTI` was answered.

**Cause.** A transaction reads in the log, where no lease is checked. Its values were therefore current, but the promised refusal was missing.

**Fix.** Under `LEASE`, a transaction that reads is preceded by a [probe](local-command-succeeds-after-unknown.md) to the tail. If that is refused, `EXEC` gets `NOLEASE`, nothing is written, and its ID stays unused.

**Cost.** One more round trip for such a transaction, within the same timeout. Its writes now fail with its reads.

**Tests.** `a_transaction_that_reads_under_lease_is_refused_whole_while_clocks_differ`, in `chainkv/fuzz/tests/hostile/preconditions.rs`.
