# SIM-2: the linearizability check ignored a connection's order between different keys

Found by the audit of 3b9bb35, in its review of the simulator.

**How it showed.** One client pipelined `SET a` and `SET b`. Another saw `b`, and afterwards found `a` missing. The verdict was `Linearizable`.

**Cause.** When the hinted order failed, each group of keys was checked alone. That is sound for real time, but a connection's order links the groups.

**Fix.** The groups' orders are merged under real time and each connection's order (`linearizability/merge.rs`). If they form a cycle, one group is searched for an order
that breaks it (`repair.rs`). Failing that, the groups on the cycle are joined and checked again as one, until the orders merge or a group has none.
Joining alone was tried first. It ran out of budget on a correct store with no hints, which `bad_hints_invent_no_violation` showed.

**Test.** `reprise/sim/tests/checker/brute_force.rs` compares the checker with a search of every order, on 60,000 random histories with true, false and no hints.

**Cost.** None when the hinted order fits, as on the clean store. Otherwise a joined group is a larger search, and is likelier to use up its budget.

**Review.** The comparison with brute force also agreed on a million other histories, of four keys and four connections.
