# Triage got few cores behind a balancer

**Found by** reading the design of [loans](../borrowing-cores.md).

**Cause.** A loan lives at one coordinator, and a request tried eight times to reach that. Among four, a tenth of requests miss, and a helper leaves at its first miss.

**Fix.** A request tries 96 times, within the same second. A waiting helper is told when its loan closes, so that it does not search for it. Forwarding between coordinators was not built: they do not know each other's addresses.

**Cost.** Behind such a balancer a request still takes one attempt for each coordinator, on average. Over a slow network the second may end first.

**Test.** `a_loan_is_found_behind_a_balancer_*` in `reprise/farm/src/loan.rs`.
