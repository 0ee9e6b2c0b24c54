# `runbook` blamed `recover` for another client's order

Found by `efficiency_catches_a_chain_that_never_settles`, when longer messages changed its timing. That test shows it.

The client that visits nodes at rest sends an order to recover, which a node obeys if the chain happens to be changing. The check did not count that order, and reported that `recover` had denied it.

At first it counted each such order that was not refused, which a second reader found too lenient. Only that client lists nodes from last to first, so the check now leaves out exactly its orders.
