# A planned stop closed connections between `MULTI` and `EXEC`

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** Clients that awaited each command reconnected, and ran the rest of a transaction bare. After 170 payments the accounts held -170 and 171.

**Cause.** The end of a pipeline was inferred with no regard to transactions, and the stop's own hold made the silence.

**Fix.** No boundary counts while a transaction is open, even one that is being refused.

**Rejected.** Only forbidding that boundary. A client with long commands might then never show another, and would meet refusals after 8.5 s. So once a transaction has voided one, a single short arrival makes the next.

**Cost.** A client that idles inside `MULTI` keeps a stop going for 9.25 s. It is then cut off as a crash would, so the manual says to pipeline transactions.

**Tests.** `a_client_that_awaits_each_command_is_soon_closed_between_two_transactions` and `a_transaction_that_outlasts_a_stop_is_refused_up_to_its_end`, in `chainkv/fuzz/tests/hostile/stopping.rs`.
